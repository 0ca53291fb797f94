# Percentiles

One version of a row must have one value, whatever the order of its merges (P2). The options were compared by reasoning.

| Option | Outcome |
| --- | --- |
| KLL or t-digest | Their state depends on the order of merges, so a replay could publish another value for the same version. |
| Buckets from a floating-point logarithm, as in DDSketch | The counts merge in any order, but `Math.log` may differ between JVMs at a bucket's edge (R1). |
| Buckets from a number's highest seven bits | Chosen. The middle of a bucket is within 0.79% of each of its values, and values below 128 are exact. It needs about 1.8 times as many buckets as ideal logarithmic ones for 1%. |

Blobs are immutable, so adding a record copies its key's blob in the batch. Two percentiles of one column keep two equal blobs, since a blob has one result.

On 10 million events of 1,000 sellers, `braid run` on three shared cores took 7.4, 8.3 and 7.6 s with one percentile, and 2.5, 2.4 and 2.2 s with one sum.
