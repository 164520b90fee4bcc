# 1405, 1623, 1732: the first of two close errors was an unmarked guess

- **Found by** the independent tests of recorded bugs, of traces and of on-call use, run by a model.
- **It showed** as a wrong `--by first_error.service` that was `complete`: with two errors closer than the clocks' error (1405), with one in whole seconds (1623), and with a caller and its callee in the same milliseconds (1732).
- **Cause.** Where the clocks and the logged parents had no answer, the shifted times and the nesting by time chose one, and nothing recorded that.
- **Fix.** `ErrorOrder` keeps each error that no other is proven to precede, and the estimate only chooses among those. A span whose ID is the trace's is the root. See [the design](../design/first-error.md#candidates).
- **Cost.** Errors of several services within the skew bound are undecided if the clocks were not measured and no call between them is proven.
- **Test.** `call_trees::true_first_error_is_a_candidate`, and the three scripts.
