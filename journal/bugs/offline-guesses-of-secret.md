# A client can test guesses of the cluster secret offline

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** The issuer of a node's certificate equals the authority of the right guess. A random secret cannot be found that way.

**Cause.** `ClusterAuthority` derives its key from the secret alone.

**Why it is not fixed.** A node must show its certificate before a client sends a token, and existing clients accept only one that this authority has signed.
Whoever has that certificate can derive the authority of a guess and check the signature. So no fix keeps those clients working: a salt or a slower
derivation replaces the authority that they trust, and a public salt would still permit guesses. A node [refuses patterns and text](guessable-secret-is-accepted.md), but cannot recognize the hash of a guessable value.

**Test.** `SecretsTest.nodeCertificateDoesNotConfirmAGuessOfTheSecret` is an expected failure.
