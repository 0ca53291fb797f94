package dev.braid.state.store;

import dev.braid.base.runtime.Callback;
import dev.braid.state.ParentStore;
import dev.braid.state.StoreSpecification;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows the objects of a {@link ParentStore} under the prefixes of one child (R16). The children
 * share those objects, so none deletes one. A child writes one only to copy it between the parent's
 * two prefixes. It has the parent's backup manifest until it writes its own.
 */
final class InheritingObjectStore implements ObjectStore {
  /** Stands for the absence of the child's manifest in a compare-and-swap. */
  private static final String INHERITED_MANIFEST_TAG = "inherited-manifest";

  private final ObjectStore objects;
  private final StoreSpecification child;
  private final Map<String, String> parentPrefixesByChildPrefix;
  private final String childManifestName;
  private final String parentManifestName;

  InheritingObjectStore(ObjectStore objects, StoreSpecification child, ParentStore parent) {
    this.objects = objects;
    this.child = child;
    parentPrefixesByChildPrefix =
        Map.of(child.prefix(), parent.prefix(), child.backup().prefix(), parent.backupPrefix());
    childManifestName = child.backup().prefix() + BackupManifest.OBJECT_NAME;
    parentManifestName = parent.backupPrefix() + BackupManifest.OBJECT_NAME;
  }

  @Override
  public void get(String name, Callback<Optional<StoredObject>> callback) {
    if (!name.equals(childManifestName)) {
      objects.get(resolveName(name), callback);
      return;
    }
    // The child's keys wait for this reply, so both manifests are requested together.
    ManifestRead read = new ManifestRead(callback);
    objects.get(childManifestName, Callback.of(read::handleChildManifest, read::handleFailure));
    objects.get(parentManifestName, Callback.of(read::handleParentManifest, read::handleFailure));
  }

  @Override
  public void getRange(String name, long offset, int length, Callback<Optional<byte[]>> callback) {
    objects.getRange(resolveName(name), offset, length, callback);
  }

  @Override
  public void put(String name, byte[] content, Callback<String> callback) {
    objects.put(name, content, callback);
  }

  @Override
  public void compareAndSwap(
      String name,
      @Nullable String expectedTag,
      byte[] content,
      Callback<Optional<String>> callback) {
    objects.compareAndSwap(
        name, INHERITED_MANIFEST_TAG.equals(expectedTag) ? null : expectedTag, content, callback);
  }

  @Override
  public void list(String prefix, Callback<List<ObjectSummary>> callback) {
    String parentPrefix = parentPrefixesByChildPrefix.get(prefix);
    if (parentPrefix == null) {
      objects.list(prefix, callback);
      return;
    }
    MergedListing listing = new MergedListing(callback);
    objects.list(prefix, listing.createCallback(listing.summaries::add));
    objects.list(
        parentPrefix,
        listing.createCallback(
            object -> {
              String name = object.name().substring(parentPrefix.length());
              if (isInherited(name)) {
                listing.summaries.add(new ObjectSummary(prefix + name, object.sizeBytes()));
              }
            }));
  }

  @Override
  public void copy(String source, String target, Callback<Boolean> callback) {
    objects.copy(resolveName(source), resolveName(target), callback);
  }

  @Override
  public void delete(String name, Callback<String> callback) {
    // An inherited object does not exist under the child's name, so this leaves it in place.
    objects.delete(name, callback);
  }

  /** Returns the name under which the object store has the object {@code name}. */
  String resolveName(String name) {
    int prefixLength = name.lastIndexOf('/') + 1;
    String parentPrefix = parentPrefixesByChildPrefix.get(name.substring(0, prefixLength));
    String localName = name.substring(prefixLength);
    return parentPrefix != null && isInherited(localName) ? parentPrefix + localName : name;
  }

  private boolean isInherited(String localName) {
    return ObjectName.parseName(localName)
        .filter(name -> child.isInherited(name.epoch()))
        .isPresent();
  }

  /** Completes its callback once, with the child's manifest or else the parent's. */
  private static final class ManifestRead {
    private final Callback<Optional<StoredObject>> callback;
    private Optional<StoredObject> childManifest = Optional.empty();
    private Optional<StoredObject> parentManifest = Optional.empty();
    private int pendingCount = 2;
    private @Nullable Exception failure;

    ManifestRead(Callback<Optional<StoredObject>> callback) {
      this.callback = callback;
    }

    void handleChildManifest(Optional<StoredObject> manifest) {
      childManifest = manifest;
      completeRequest();
    }

    void handleParentManifest(Optional<StoredObject> manifest) {
      parentManifest =
          manifest.map(object -> new StoredObject(object.content(), INHERITED_MANIFEST_TAG));
      completeRequest();
    }

    void handleFailure(Exception exception) {
      failure = exception;
      completeRequest();
    }

    private void completeRequest() {
      if (--pendingCount > 0) {
        return;
      }
      if (failure == null || childManifest.isPresent()) {
        callback.handleSuccess(childManifest.or(() -> parentManifest));
      } else {
        callback.handleFailure(failure);
      }
    }
  }

  /** Completes its callback once, after both listings. */
  private static final class MergedListing {
    final List<ObjectSummary> summaries = new ArrayList<>();
    private final Callback<List<ObjectSummary>> callback;
    private int pendingCount = 2;
    private @Nullable Exception failure;

    MergedListing(Callback<List<ObjectSummary>> callback) {
      this.callback = callback;
    }

    Callback<List<ObjectSummary>> createCallback(Consumer<ObjectSummary> onObject) {
      return Callback.of(
          listed -> {
            listed.forEach(onObject);
            completeListing();
          },
          exception -> {
            failure = exception;
            completeListing();
          });
    }

    private void completeListing() {
      if (--pendingCount > 0) {
        return;
      }
      if (failure != null) {
        callback.handleFailure(failure);
      } else {
        summaries.sort(Comparator.comparing(ObjectSummary::name));
        callback.handleSuccess(summaries);
      }
    }
  }
}
