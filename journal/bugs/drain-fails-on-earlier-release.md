# `braid drain` and `braid cancel` fail on nodes of the previous release

**Found by:** An independent tester (a model), who reviewed the fixes of orderly stops, which had caused it.

**How it showed:** Both commands took effect, and then exited with code 1 (`reproductions/jobs/drain-fails-on-earlier-release`).

**Cause:** Those nodes reject the query parameter `poll`, and their replies lack `has_delivered_rows`.

**Fix:** A drain polls without the parameter if the node rejects it. A cancellation prints a warning if the field is absent.

**Test:** `BraidTest`.

**Cost:** On those nodes, each poll takes two requests, and drains a worker again if it has restarted, as their own command does.
