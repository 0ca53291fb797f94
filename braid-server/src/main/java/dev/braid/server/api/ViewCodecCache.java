package dev.braid.server.api;

import dev.braid.core.plan.ViewPlan;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/**
 * One event loop's codecs, by the identity of their plan. Each write of a job's definition yields a
 * new copy of its plan, which can take megabytes, so the cache holds only weak references.
 */
final class ViewCodecCache {
  private static final int MAX_ENTRY_COUNT = 1_024;

  private final Map<Integer, WeakReference<ViewCodec>> codecsByIdentityHash = new HashMap<>();

  @SuppressWarnings("ReferenceEquality")
  ViewCodec getCodec(ViewPlan view) {
    int identityHash = System.identityHashCode(view);
    WeakReference<ViewCodec> entry = codecsByIdentityHash.get(identityHash);
    ViewCodec codec = entry == null ? null : entry.get();
    if (codec == null || codec.getView() != view) {
      if (codecsByIdentityHash.size() >= MAX_ENTRY_COUNT) {
        codecsByIdentityHash.clear();
      }
      codec = new ViewCodec(view);
      codecsByIdentityHash.put(identityHash, new WeakReference<>(codec));
    }
    return codec;
  }
}
