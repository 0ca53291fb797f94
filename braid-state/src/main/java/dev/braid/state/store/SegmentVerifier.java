package dev.braid.state.store;

import dev.braid.state.format.SegmentDescriptor;
import java.util.function.Consumer;

/** Verifies the object store's copy of a segment. It uses neither memory nor the disk cache. */
final class SegmentVerifier {
  private SegmentVerifier() {}

  /** {@code onResult} gets false if the segment is missing or corrupt. */
  static void verifySegment(
      StoreContext context, SegmentDescriptor segment, Consumer<Boolean> onResult) {
    verifySegment(context, segment, onResult, 1);
  }

  private static void verifySegment(
      StoreContext context, SegmentDescriptor segment, Consumer<Boolean> onResult, int attempt) {
    Runnable onFailure =
        attempt < SegmentReader.MAX_READ_ATTEMPTS
            ? () -> verifySegment(context, segment, onResult, attempt + 1)
            : () -> onResult.accept(false);
    context.getRange(
        segment.getObject(),
        segment.getOffset(),
        segment.getSizeBytes(),
        content ->
            content.ifPresentOrElse(
                bytes ->
                    context.decodeInBackground(
                        () -> SegmentRange.ofContent(segment).decoder().apply(bytes),
                        verified -> onResult.accept(true),
                        corruption -> onFailure.run()),
                onFailure));
  }
}
