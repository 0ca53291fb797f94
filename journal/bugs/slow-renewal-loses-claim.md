# A copy acquired the claim of a running cluster

**Found by.** `SameUriCopyIT`, in a CI run.

**How it showed.** A cluster on a copied store acquired one of two result topics while the original ran. The broker's transaction log showed that
each renewal took about 4 s, and that 7.6 s passed between two registrations of that topic's holder id. A copy waits for six silent rounds.

**Cause.** The holder passed all ids of a renewal to one `fenceProducers` call. The admin client sends a broker one id at a time, and applies its
exponential retry backoff between them, up to 1 s. The reservation's decision id had raised a renewal for two sinks from eight ids to ten.
With more ids on one broker, the call exceeded its timeout of 5 s.

**Fix.** `AdminSession.registerIds` makes one call for each id, and then waits for all of them.

**Test.** `ClaimHolderIT.registersManyIdsWithinTheRequestTimeout`.

**Cost.** Each id needs its own request to find its transaction coordinator.
