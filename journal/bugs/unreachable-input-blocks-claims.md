# One job's unreachable input stopped the result topics of other jobs

**Found by.** An independent tester (a model).

**How it showed.** A cancelled job's input Kafka had been shut down. After a reboot of the coordinators, a healthy job's topic got no rows until the
cancelled job was deleted.

**Cause.** One loop served all claims of a Kafka cluster. [Storing an acquired claim](take-over-by-lagging-copy.md) needs the input's end offsets, and
that request's failure ended the loop before the other jobs' claims.

**Fix.** Each acquisition is completed on its own thread, and its claim leaves the rounds meanwhile. Catching the failure in the loop was rejected:
the request's timeouts would have delayed the answers to challenges, and each retry would have registered another lock id.

**Test.** Only `reproductions/upgrade/retired-kafka-blocks-other-jobs-claims`, because the case needs two Kafka clusters.

**Cost.** Each coordinator has one thread and a repeated warning for each such sink.
