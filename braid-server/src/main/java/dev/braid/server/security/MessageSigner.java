package dev.braid.server.security;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates a message that travels without TLS, with an HMAC under the cluster secret. It hides
 * nothing and does not prevent replays. Any number of threads may use a signer.
 */
public final class MessageSigner {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int SIGNATURE_BYTES = 32;
  private static final byte[] LABEL = "braid signed message 1".getBytes(StandardCharsets.US_ASCII);

  private final List<Mac> macs;

  /** Without {@code security} the key is public, as all traffic of such a node is. */
  public MessageSigner(@Nullable SecuritySettings security) {
    macs =
        security == null
            ? List.of(createMac(LABEL))
            : security.clusterSecrets().stream().map(key -> createMac(key.getBytes())).toList();
    // A failover waits for the first real message, so this loads the code beforehand.
    var unused = verifyMessage(signMessage(LABEL));
  }

  /** Returns the signature under the first cluster secret, followed by {@code message}. */
  public byte[] signMessage(byte[] message) {
    return ByteBuffer.allocate(SIGNATURE_BYTES + message.length)
        .put(computeSignature(macs.get(0), message))
        .put(message)
        .array();
  }

  /** Returns the message in {@code signed}, if it was signed with any of the cluster secrets. */
  public Optional<byte[]> verifyMessage(byte[] signed) {
    if (signed.length < SIGNATURE_BYTES) {
      return Optional.empty();
    }
    byte[] signature = Arrays.copyOf(signed, SIGNATURE_BYTES);
    byte[] message = Arrays.copyOfRange(signed, SIGNATURE_BYTES, signed.length);
    return macs.stream()
        .filter(mac -> MessageDigest.isEqual(signature, computeSignature(mac, message)))
        .findAny()
        .map(mac -> message);
  }

  /** A {@link Mac} has state between the two calls. */
  private synchronized byte[] computeSignature(Mac mac, byte[] message) {
    mac.update(LABEL);
    return mac.doFinal(message);
  }

  private static Mac createMac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac;
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("this JVM lacks " + ALGORITHM, failure);
    }
  }
}
