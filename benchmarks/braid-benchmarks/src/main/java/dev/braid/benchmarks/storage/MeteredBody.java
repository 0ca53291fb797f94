package dev.braid.benchmarks.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpEntityContainer;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;

/** Streams the body of one message at the rate of a link, and counts its bytes. */
final class MeteredBody {
  private final SharedLink link;
  private final byte[] chunk;
  private long byteCount;

  MeteredBody(SharedLink link, byte[] chunk) {
    this.link = link;
    this.chunk = chunk;
  }

  void attachTo(HttpEntityContainer message) {
    HttpEntity body = message.getEntity();
    if (body != null) {
      message.setEntity(
          new HttpEntityWrapper(body) {
            @Override
            public void writeTo(OutputStream output) throws IOException {
              copyBytes(body.getContent(), output);
            }
          });
    }
  }

  long getByteCount() {
    return byteCount;
  }

  private void copyBytes(InputStream input, OutputStream output) throws IOException {
    for (int length = input.read(chunk); length >= 0; length = input.read(chunk)) {
      link.waitForTransfer(length);
      output.write(chunk, 0, length);
      byteCount += length;
    }
  }
}
