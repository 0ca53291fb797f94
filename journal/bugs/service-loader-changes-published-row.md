# An upgrade changed the results of a stored view's function

**Found by.** An independent tester (a model).

**How it showed.** A job of f62751a had a function that used `ServiceLoader`. After the upgrade, version 100 of a row had 90,000 instead of
100,000.

**Cause.** [The fix of the class loader](function-service-loader.md) applied to stored views too, and their resumption replayed records.

**Fix.** A function's declaration in the plan stores `exposesResources`, which is false in earlier plans. Such a function gets a loader of
its own, which has no resource URLs and never becomes the context class loader.

**Test.** `UserFunctionTest.storedViewKeepsItsClassLoadingWhileAnAddedViewExposesResources` and
`FunctionDirectoryTest.serviceLoaderFindsTheProvidersInTheJar`. The script is `reproductions/upgrade/service-loader-changes-published-row`.

**Cost.** A stored view still finds no providers. A jar that both earlier and new views use is in memory twice.
