# A guessable cluster secret is accepted

**Found by:** An audit.

**How it showed:** A node started with 32 equal letters as its cluster secret, which [any client can confirm offline](offline-guesses-of-secret.md).

**Cause:** Only the length and the alphabet were checked.

**Fix:** A node refuses a cluster secret that `GuessabilityCheck` recognizes as a pattern or as text. Counting distinct characters alone accepts every passphrase, and
demanding hexadecimal would refuse good Base64 values. So the check counts the characters that no sequence or repetition predicts, and compares the value's likelihood as
text with that as random Base64. Tokens are not checked, since each guess of one costs a request. Other commands accept such a secret, so that they can still stop an old cluster.

**Cost:** A cluster with such a secret must rotate it before the upgrade, or restart all nodes with a new one.

**Test:** `SecretsTest.patternOrTextIsGuessable` and `shortestRandomValuesAreNotGuessable`, and `SecurityOptionsTest`.

## Random lowercase letters

An independent test found that the first check refused 58% of random values of 64 lowercase letters, because any smaller alphabet gains against Base64 with each character.
A value without separators must now also be more likely as text than as random characters of the classes that it uses. Slashes and dots count as separators.
`SecretsTest.randomLowercaseLettersAreNoText` shows it. Text with digits in place of letters can still pass.
