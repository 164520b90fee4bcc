# 1943: a proxy was the callee of its upstream

- **Found by** the independent test of real software, run by a model.
- **It showed** as 1,019 calls from checkout to Envoy in `graph`, of 4,530 requests. One of real-stack's 15,579 requests had that edge too.
- **Cause.** The upstream's span began in the proxy's first millisecond and ended later, so it contained the proxy's.
- **Fix.** A proxy that begins the trace contains the traced roots that begin during its request, however long they run.
- **Cost.** None. If the upstream's clock puts it before the proxy's start and it also ends later, it is still taken for the caller, in an edge that is marked as inferred.
- **Test.** The reproduction.
