package dev.braid.server.api;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.read.ReadResult;
import dev.braid.server.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A request for each of the consecutive windows of one key, and the writer of its reply.
 *
 * @param keySegments the key without its window
 */
record LastWindows(WindowRange range, List<String> keySegments, ViewCodec codec) {
  /** Returns an upper bound on the size of all keys, and validates them. */
  int measureKeyBytes() {
    int windowCount = range.windowCount();
    // The oldest or the newest key is the longest.
    int keyBytes = Math.max(encodeKey(0).length, encodeKey(windowCount - 1).length);
    range.checkKeyBytes(keyBytes);
    return keyBytes * windowCount;
  }

  /** Returns the key of each window, newest first. It can take milliseconds. */
  List<byte[]> encodeKeys() {
    return IntStream.range(0, range.windowCount()).mapToObj(this::encodeKey).toList();
  }

  /** {@code results} are those of {@code encodedKeys}. */
  Response formatReply(List<byte[]> encodedKeys, List<ReadResult> results) {
    ByteWriter json = new ByteWriter();
    ViewCodec.writeRaw("{\"windows\":[", json);
    for (int index = 0; index < results.size(); index++) {
      long startMillis = range.getStartMillis(index);
      ViewCodec.writeRaw((index == 0 ? "{" : ",{") + "\"window_start\":" + startMillis, json);
      ViewCodec.writeRaw(",\"window_end\":" + (startMillis + range.plan().sizeMillis()), json);
      ReadResult result = results.get(index);
      codec.writeStatusAndRow(
          encodedKeys.get(index),
          BatchGet.exceedsReplyLimit(result, json) ? ReadResult.UNAVAILABLE : result,
          json);
      json.writeByte('}');
    }
    ViewCodec.writeRaw("]}", json);
    return Response.ofEncodedJson(HttpResponseStatus.OK, json.toByteArray());
  }

  private byte[] encodeKey(int index) {
    return range.encodeKey(keySegments, index, codec);
  }
}
