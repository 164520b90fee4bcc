# Prefetch of the predicted winners

**Problem.** On 499 machines the flagship's rounds ran one after another, and each waited for its slowest node.
In 258 first passes, the checkout hosts had counted after 80 ms at p50, 99% of the other nodes after 87 and the payment hosts, with 140 kB of tuples each, after 112. The round ended after 158.

**Decision.** The coordinator predicts the winners once the hosts with tuples have counted, and starts the later calls beside the count's stragglers.
