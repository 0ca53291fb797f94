package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.record.RowFormatter;
import dev.braid.server.http.HttpException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one view's keys and writes its rows, for one event loop. */
final class ViewCodec {
  private static final byte[] TIME_FIELD = ",\"complete_through\":".getBytes(US_ASCII);
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] OK = ",\"status\":\"ok\",\"row\":".getBytes(US_ASCII);
  private static final byte[] ABSENT = ",\"status\":\"absent\"".getBytes(US_ASCII);
  private static final byte[] EXPIRED = ",\"status\":\"expired\"".getBytes(US_ASCII);
  private static final byte[] ERASED = ",\"status\":\"erased\"".getBytes(US_ASCII);
  private static final byte[] UNAVAILABLE = ",\"status\":\"unavailable\"".getBytes(US_ASCII);

  /** The length of {@code 123Z} at the end of a time. */
  private static final int MILLIS_SUFFIX_LENGTH = 4;

  private final ViewPlan view;
  private final @Nullable WindowPlan window;
  private final KeyCodec keyCodec;
  private final RowFormatter rowFormatter;

  /** Rows are fresh, so nearly all share the second, whose text is costly to compute. */
  private long cachedSecond = -1;

  private byte[] cachedSecondText = new byte[0];

  /** The codec that {@link #getMergedCodec} has last returned, and its argument. */
  private @Nullable ViewCodec mergedCodec;

  private long mergedEndMillis;

  ViewCodec(ViewPlan view) {
    this(view, new RowFormatter(view));
  }

  private ViewCodec(ViewPlan view, RowFormatter rowFormatter) {
    this.view = view;
    window = view.window();
    keyCodec = new KeyCodec(view);
    this.rowFormatter = rowFormatter;
  }

  ViewPlan getView() {
    return view;
  }

  /** Returns a codec for the merge of windows that end at {@code endMillis}. */
  ViewCodec getMergedCodec(long endMillis) {
    if (mergedCodec == null || mergedEndMillis != endMillis) {
      mergedCodec = new ViewCodec(view, RowFormatter.ofMergedWindows(view, endMillis));
      mergedEndMillis = endMillis;
    }
    return mergedCodec;
  }

  byte[] encodeKey(List<@Nullable String> columns) {
    byte[] key = encodeColumns(columns);
    if (window != null) {
      checkWindowStart(window, keyCodec.decodeKey(key).get(columns.size() - 1));
    }
    return key;
  }

  /** Like {@link #encodeKey}, without the check that a window starts at the key's time. */
  byte[] encodeColumns(List<@Nullable String> columns) {
    try {
      return keyCodec.encodeKey(columns);
    } catch (IllegalArgumentException invalid) {
      throw HttpException.ofBadRequest(String.valueOf(invalid.getMessage()));
    }
  }

  byte[] encodePrefix(List<String> columns) {
    try {
      return keyCodec.encodePrefix(columns);
    } catch (IllegalArgumentException invalid) {
      throw HttpException.ofBadRequest(String.valueOf(invalid.getMessage()));
    }
  }

  void writeRow(byte[] key, ReadResult result, ByteWriter json) {
    json.writeByte('{');
    rowFormatter.writeFields(
        key,
        0,
        key.length,
        view.layout().padWords(result.row()),
        view.layout().padBlobs(result.blobs()),
        json);
    writeRaw(TIME_FIELD, json);
    if (result.completeThroughMillis() <= 0) {
      writeRaw(NULL, json);
    } else {
      writeTime(result.completeThroughMillis(), json);
    }
    json.writeByte('}');
  }

  /** Appends the field {@code rows} to an open object. */
  void writeRows(List<byte[]> keys, List<ReadResult> rows, ByteWriter json) {
    writeRaw("\"rows\":[", json);
    for (int index = 0; index < keys.size(); index++) {
      if (index > 0) {
        json.writeByte(',');
      }
      writeRow(keys.get(index), rows.get(index), json);
    }
    json.writeByte(']');
  }

  /**
   * Appends the window's bounds, each with a comma after it, if {@code startMillis} is not null.
   */
  void writeWindowBounds(@Nullable Long startMillis, ByteWriter json) {
    if (startMillis != null && window != null) {
      long endMillis = startMillis + window.sizeMillis();
      writeRaw("\"window_start\":" + startMillis + ",\"window_end\":" + endMillis + ",", json);
    }
  }

  /** Appends the fields {@code status} and, if there is one, {@code row} to an open object. */
  void writeStatusAndRow(byte[] key, ReadResult result, ByteWriter json) {
    switch (result.status()) {
      case OK -> {
        writeRaw(OK, json);
        writeRow(key, result, json);
      }
      case ABSENT -> writeRaw(ABSENT, json);
      case EXPIRED -> writeRaw(EXPIRED, json);
      case ERASED -> writeRaw(ERASED, json);
      case UNAVAILABLE, MERGE_FAILED -> writeRaw(UNAVAILABLE, json);
    }
  }

  static void writeRaw(String asciiText, ByteWriter json) {
    writeRaw(asciiText.getBytes(US_ASCII), json);
  }

  static void writeRaw(byte[] text, ByteWriter json) {
    json.writeBytes(text, 0, text.length);
  }

  static void checkWindowStart(WindowPlan window, @Nullable String text) {
    if (text == null) {
      throw HttpException.ofBadRequest("window_start must not be null");
    }
    long startMillis = Long.parseLong(text);
    long alignedMillis = window.findLatestStart(startMillis);
    if (alignedMillis != startMillis) {
      throw HttpException.ofBadRequest(
          "window_start is %d, but windows start every %d ms; the previous start is %d (%s)"
              .formatted(
                  startMillis,
                  window.slideMillis(),
                  alignedMillis,
                  Labels.formatTime(alignedMillis)));
    }
  }

  private void writeTime(long wallMillis, ByteWriter json) {
    if (wallMillis / 1000 != cachedSecond) {
      cachedSecond = wallMillis / 1000;
      cachedSecondText = Labels.formatTime(wallMillis).getBytes(US_ASCII);
    }
    int millis = (int) (wallMillis % 1000);
    json.writeByte('"');
    json.writeBytes(cachedSecondText, 0, cachedSecondText.length - MILLIS_SUFFIX_LENGTH);
    json.writeByte('0' + millis / 100);
    json.writeByte('0' + millis / 10 % 10);
    json.writeByte('0' + millis % 10);
    json.writeByte('Z');
    json.writeByte('"');
  }
}
