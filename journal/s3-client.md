# The S3 client

The coordinators' safety rests on conditional writes, and a recovery waits for a listing and a read. The client must
never turn an uncertain outcome into a certain one, and must not be slow on first use. All times below are single runs
on a 32-core machine with a load average of about 45, against MinIO 2025-01-20 on loopback, so they are rough.

## HTTP client

| Option | Finding |
| --- | --- |
| `UrlConnectionHttpClient` | The lightest. The SDK's guide says that its pool belongs to the JVM and is set only through global properties. A restore needs over 100 pooled connections. Not built. |
| Netty | It serves the asynchronous API only, and needs Netty 4.1 beside the server's 4.2. Excluded. |
| Apache 5 | Its own pool, and a request can be aborted. Chosen. |

I suspected that connections which the server had closed while idle would use up a request's six attempts. I pooled 40,
waited 3 s and closed them all at a relay. The next conditional write needed one attempt and took 68 ms, against 61 and
66 ms for the two after it. So no setting was needed.

## A retried conditional write

If the first attempt lands and its reply is lost, the retry gets a 412 from its own write. A caller that hears "conflict"
concludes that it has written nothing.

| Option | Verdict |
| --- | --- |
| No retries for conditional writes | Correct, but every throttled write fails. |
| Read the object and compare the content | Wrong when two writers send the same bytes, as in the contract's counter test. |
| A write id in the object's metadata | Needs another request, and still cannot tell once a third write has followed. |
| Retry, and report a 412 after a retry as a failure | Chosen. A failed write may already take effect under the contract, and the coordinator then reads the object. |

That choice first failed on MinIO, which closes the connection after a 412 without a `Connection: close` header. The
next write on it needed a retry, so a true conflict became uncertain: 43 of 100 consecutive conflicts ended as errors,
some because the SDK had stopped retrying. `Connection: close` on every conditional write would cost a handshake for
each successful one too. Instead the client discards the connection when it sees a 412. With that change alone, 0 of
100 ended as errors.

## `If-Match` on an absent object

The first warm-up sent a PUT with a tag that no object has, expecting no effect. It left an object behind: this MinIO
ignores `If-Match` when the key is absent ([minio#21526](https://github.com/minio/minio/issues/21526)), where S3 answers
404. A HEAD before each conditional write would hide that, for one more round trip in every placement change. Braid never
deletes `cluster/state`, so only an operator's deletion reaches this case. I left it, and the contract test names it as
MinIO's one exception. The warm-up now writes and deletes.

## Start-up

Building the client took 1.0 to 1.1 s, and the four warm-up requests 0.6 s. A listing then took 15 to 24 ms and a read
10 to 13 ms. The warm-up runs in the background while the node joins. With `-verbose:class`, opening and reading a
directory store loads no class of the SDK.

## Threads

One pool of 32 threads served all requests in order. At 30 ms a request that is about 1,000 a second, half of the default
lookup budget, and a restore's downloads could hold every thread while checkpoints waited. Priorities in one queue do
not help once the threads are taken, so each class of request has its own pool. The sizes come from that arithmetic, not
from a measurement.

## The benchmarks' proxy

It streams bodies in chunks of up to 128 KiB, and each chunk reserves time on a shared link. Reserving time for a whole
body would be simpler, but would make a 4 KiB lookup wait behind every queued 8 MiB segment, which no network does. With
30 ms of latency and 32 readers of an 8 MiB object:

| Limit | Measured |
| --- | --- |
| None | 1,891 and 2,351 MB/s |
| 1,000 MB/s | 975 MB/s |
| 400 MB/s | 394 MB/s |
