# Bug 1350: go-kit's `err` made a record an error

**Found by** a review of the parsers, run by a model.

**Symptom.** A JSON record without a level, such as `{"caller":…,"err":"EOF","msg":…,"ts":…}`, matched `level:error`. f0cb4ee gave it no level. `err=null` was not affected.

**Cause.** It has the names of an error of Kubernetes.

**Fix.** The error must follow the message, as klog and funcr write it. go-kit sorts its keys.

**Test.** `the_err_of_go_kit_is_no_level`.
