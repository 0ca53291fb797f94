package dev.braid.state.format;

import dev.braid.base.bytes.FormatException;
import java.util.zip.CRC32C;

/** CRC-32C, the checksum of every stored byte. */
final class Checksums {
  private Checksums() {}

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  static void verifyChecksum(String subject, byte[] bytes, int offset, int length, int expected) {
    if (length < 0 || length > bytes.length - offset) {
      throw new FormatException(
          subject + " is truncated: expected " + length + " bytes at offset " + offset);
    }
    int actual = computeChecksum(bytes, offset, length);
    if (actual != expected) {
      throw new FormatException(
          String.format("%s has checksum %08x, expected %08x", subject, actual, expected));
    }
  }
}
