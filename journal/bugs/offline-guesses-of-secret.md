# A client can test guesses of the cluster secret offline

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** The issuer of a node's certificate equals the authority of the right guess. A random secret cannot be found that way.

**Cause.** `ClusterAuthority` derives its key from the secret alone.

**State.** No fix was attempted. A slower derivation would only raise the cost of a guess, and would replace the certificate that clients
trust.

**Test.** `SecretsTest.nodeCertificateDoesNotConfirmAGuessOfTheSecret` is an expected failure.
