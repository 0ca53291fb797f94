package dev.braid.connectors.kafka.fetch;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;

/**
 * Decompresses a small zstd batch in one call. Kafka's stream creates a native context for each
 * batch, which takes longer than decompressing 16 KB.
 */
final class ZstdFrames {
  static final int FAILED = -1;

  /** A context has about 100 KB, because it needs no buffer for a frame that it takes whole. */
  private static final ThreadLocal<ZstdDecompressCtx> CONTEXT =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private ZstdFrames() {}

  /**
   * Writes the content of {@code length} bytes of {@code source} to {@code target}, from {@code
   * targetOffset} on. Returns its size, or {@link #FAILED} if it is malformed or does not fit.
   */
  static int tryDecompress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    try {
      return CONTEXT
          .get()
          .decompressByteArray(
              target, targetOffset, target.length - targetOffset, source, offset, length);
    } catch (ZstdException failure) {
      return FAILED;
    }
  }
}
