# Pipelined reads of 10,000 windows ended a worker

**Found by** an independent tester (a model).

**How it showed.** 64 connections each pipelined 250 requests with `last=10000`. The tasks of that event loop stopped for over 30 s, and the
watchdog ended the worker.

**Cause.** All requests of one socket read were handled without a pause. Each encoded its 10,000 keys, in about 4 ms, before the limit on
reads could refuse it.

**Fix.** A connection has [one request in progress at a time](unread-replies-end-node.md). The keys are encoded only after that limit has
admitted the read.

**Test.** The two tests of pipelined requests in `HttpServerTest`. No test covers the order of the admission and the encoding.

**Cost.** The first and the last key are encoded more than once.
