package dev.braid.state.store;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Clock;
import dev.braid.state.StatePreloader;
import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskStateCopy;
import dev.braid.state.TaskStore;
import dev.braid.state.TaskStoreOpener;
import dev.braid.state.object.ObjectStore;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens the log-structured stores of one event loop. */
public final class LogStructuredStores implements TaskStoreOpener {
  private final StoreEnvironment environment;

  public LogStructuredStores(
      ObjectStore objects,
      Clock clock,
      RandomGenerator random,
      BackgroundExecutor background,
      StoreResources resources) {
    this.environment = new StoreEnvironment(objects, clock, random, background, resources);
  }

  @Override
  public TaskStore openStore(StoreSpecification specification, Runnable requestStep) {
    return new LogStructuredStore(new StoreContext(environment, specification, requestStep));
  }

  @Override
  public StatePreloader openPreloader(StoreSpecification specification, Runnable requestStep) {
    return new CachePreloader(environment, specification, requestStep);
  }

  @Override
  public TaskStateCopy openCopy(
      StoreSpecification specification,
      @Nullable StoreSpecification original,
      TaskStateCopy.MetadataConverter converter,
      Runnable requestStep) {
    StoreEnvironment copyEnvironment =
        original == null || original.parent() == null
            ? environment
            : new StoreEnvironment(
                new InheritingObjectStore(environment.objects(), original, original.parent()),
                environment.clock(),
                environment.random(),
                environment.background(),
                environment.resources());
    return BaseCopy.copyOriginal(
        new StoreContext(copyEnvironment, specification, requestStep), original, converter);
  }

  @Override
  public TaskStateCopy openUploadedCopy(StoreSpecification specification, Runnable requestStep) {
    return BaseCopy.copyUpload(new StoreContext(environment, specification, requestStep));
  }

  @Override
  public DiskCache getDiskCache() {
    return environment.resources().diskCache;
  }
}
