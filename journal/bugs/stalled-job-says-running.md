# A job whose results do not advance says `running`

**Found by:** An independent tester (a model).

**How it showed:** While [a copy had stalled some edges](copy-disturbs-original.md), or [an added sink got no
rows](one-link-blocks-moves.md), the job listed no problem.

**Cause:** Only sources and sink edges measured their progress.

**Fix:** Aggregate and partial tasks report `results_stalled` if one input edge has brought neither offsets nor a later
`complete_through` for 25 s (`EdgeProgress`). An edge from a partial task counts while it has markers and brings no frame. An
owner that has waited 20 s to feed an added sink reports `sink_stalled`. A more specific cause or a recovery hides both.

**Test:** `DeliveryProblemTest`.

**Cost:** One bit for each edge.
