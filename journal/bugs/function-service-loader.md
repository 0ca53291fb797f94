# ServiceLoader found nothing in a function's jar

**Found by.** An independent tester (a model).

**How it showed.** A function returned 900 in its tests and 1,000 in Braid, without an error.

**Cause.** `JarClassLoader` had no resource URLs. It was not the context class loader either, which `ServiceLoader.load(Class)` uses.

**Fix.** The loader serves URLs from its bytes in memory, and is the context class loader during each call into the jar.

**Test.** `FunctionDirectoryTest.serviceLoaderFindsTheProvidersInTheJar`.

**Cost.** Each call sets the thread's loader twice. A stored view [keeps its earlier results](service-loader-changes-published-row.md).
