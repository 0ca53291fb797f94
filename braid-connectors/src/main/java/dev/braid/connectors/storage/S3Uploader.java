package dev.braid.connectors.storage;

import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** Sends objects with checksums that the server verifies. Every upload returns the object's tag. */
final class S3Uploader {
  /** A larger object is sent in parts of this size, so that a retry repeats only one part. */
  static final int PART_BYTES = 16 << 20;

  private final S3Client client;
  private final String bucket;

  S3Uploader(S3Client client, String bucket) {
    this.client = client;
    this.bucket = bucket;
  }

  String uploadObject(String key, byte[] content) {
    return content.length > PART_BYTES
        ? uploadInParts(key, content)
        : uploadWhole(PutObjectRequest.builder().key(key), content);
  }

  /** Sends {@code content} in one request, with the key and the conditions of {@code request}. */
  String uploadWhole(PutObjectRequest.Builder request, byte[] content) {
    request.bucket(bucket).checksumCRC32C(computeChecksum(content, 0, content.length));
    return client.putObject(request.build(), wrapBytes(content, 0, content.length)).eTag();
  }

  private String uploadInParts(String key, byte[] content) {
    String uploadId =
        client
            .createMultipartUpload(
                request ->
                    request.bucket(bucket).key(key).checksumAlgorithm(ChecksumAlgorithm.CRC32_C))
            .uploadId();
    try {
      List<CompletedPart> parts = new ArrayList<>();
      for (long offset = 0; offset < content.length; offset += PART_BYTES) {
        parts.add(uploadPart(key, uploadId, content, (int) offset));
      }
      return client
          .completeMultipartUpload(
              request ->
                  request
                      .bucket(bucket)
                      .key(key)
                      .uploadId(uploadId)
                      .multipartUpload(upload -> upload.parts(parts)))
          .eTag();
    } catch (SdkException failure) {
      try {
        client.abortMultipartUpload(request -> request.bucket(bucket).key(key).uploadId(uploadId));
      } catch (SdkException abortFailure) {
        failure.addSuppressed(abortFailure);
      }
      throw failure;
    }
  }

  private CompletedPart uploadPart(String key, String uploadId, byte[] content, int offset) {
    int length = Math.min(PART_BYTES, content.length - offset);
    int partNumber = offset / PART_BYTES + 1;
    String checksum = computeChecksum(content, offset, length);
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(bucket)
            .key(key)
            .uploadId(uploadId)
            .partNumber(partNumber)
            .checksumCRC32C(checksum)
            .build();
    String tag = client.uploadPart(request, wrapBytes(content, offset, length)).eTag();
    return CompletedPart.builder()
        .partNumber(partNumber)
        .eTag(tag)
        .checksumCRC32C(checksum)
        .build();
  }

  /** Unlike {@link RequestBody#fromBytes}, this does not copy {@code content}. */
  private static RequestBody wrapBytes(byte[] content, int offset, int length) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content, offset, length),
        length,
        "application/octet-stream");
  }

  private static String computeChecksum(byte[] content, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, offset, length);
    return Base64.getEncoder()
        .encodeToString(
            ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
  }
}
