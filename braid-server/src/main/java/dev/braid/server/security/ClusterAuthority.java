package dev.braid.server.security;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.nist.NISTObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.crypto.Signer;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.ECNamedDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.crypto.signers.DSADigestSigner;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.HMacDSAKCalculator;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.bc.BcECContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * The certificate authority that a cluster secret stands for. Its P-256 key is derived from the
 * secret with HKDF, so each holder of the secret can issue its own certificate, and nothing else
 * has to be distributed. The derivation is a wire format: nodes of all versions must agree on it.
 */
public final class ClusterAuthority {
  private static final byte[] KEY_LABEL =
      "braid cluster authority 1".getBytes(StandardCharsets.US_ASCII);

  /** 64 bits more than the curve's order, which makes the bias of the reduction negligible. */
  private static final int KEY_MATERIAL_BYTES = 40;

  private static final int SERIAL_BITS = 127;

  /** A certificate is valid for as long as its secret is, whatever a node's clock says. */
  private static final Instant NOT_BEFORE = Instant.EPOCH;

  private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

  private final ECPrivateKeyParameters privateKey;
  private final byte[] keyId;
  private final X500Name name;
  private final X509Certificate certificate;

  public ClusterAuthority(Secret clusterSecret) {
    privateKey = derivePrivateKey(clusterSecret);
    ECPublicKeyParameters publicKey =
        new ECPublicKeyParameters(
            privateKey.getParameters().getG().multiply(privateKey.getD()),
            privateKey.getParameters());
    try {
      SubjectPublicKeyInfo keyInfo =
          SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(publicKey);
      keyId = new BcX509ExtensionUtils().createSubjectKeyIdentifier(keyInfo).getKeyIdentifier();
      name = createName("Braid cluster " + HexFormat.of().formatHex(keyId, 0, Long.BYTES));
      certificate =
          signCertificate(
              startCertificate(BigInteger.ONE, name, keyInfo)
                  .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                  .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                  .addExtension(
                      Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(keyId)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the certificate that clients trust. It is the same text for the same secret. */
  public String formatCertificate() throws IOException, GeneralSecurityException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject("CERTIFICATE", certificate.getEncoded()));
    }
    return text.toString();
  }

  X509Certificate getCertificate() {
    return certificate;
  }

  /** Returns a certificate for servers and clients. {@code hosts} are names or IP addresses. */
  X509Certificate issueCertificate(PublicKey key, Collection<String> hosts) throws IOException {
    GeneralName[] names = hosts.stream().map(ClusterAuthority::toName).toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    return signCertificate(
        startCertificate(
                new BigInteger(SERIAL_BITS, new SecureRandom()).setBit(SERIAL_BITS),
                createName("Braid node"),
                SubjectPublicKeyInfo.getInstance(key.getEncoded()))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier, false, new AuthorityKeyIdentifier(keyId)));
  }

  private X509v3CertificateBuilder startCertificate(
      BigInteger serial, X500Name subject, SubjectPublicKeyInfo key) {
    return new X509v3CertificateBuilder(
        name, serial, Date.from(NOT_BEFORE), Date.from(NOT_AFTER), subject, key);
  }

  private X509Certificate signCertificate(X509v3CertificateBuilder builder) throws IOException {
    try {
      byte[] encoded = builder.build(new DeterministicSigners().build(privateKey)).getEncoded();
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(encoded));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot sign a certificate: " + e.getMessage(), e);
    }
  }

  private static ECPrivateKeyParameters derivePrivateKey(Secret secret) {
    HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
    generator.init(new HKDFParameters(secret.getBytes(), null, KEY_LABEL));
    byte[] material = new byte[KEY_MATERIAL_BYTES];
    generator.generateBytes(material, 0, material.length);
    ECNamedDomainParameters curve = ECNamedDomainParameters.lookup(X9ObjectIdentifiers.prime256v1);
    BigInteger scalar =
        new BigInteger(1, material).mod(curve.getN().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    return new ECPrivateKeyParameters(scalar, curve);
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static GeneralName toName(String host) {
    String bareHost = host.replaceAll("[\\[\\]]", "");
    boolean isAddress =
        NetUtil.isValidIpV4Address(bareHost) || NetUtil.isValidIpV6Address(bareHost);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, bareHost);
  }

  /** Signs as in RFC 6979. Browsers refuse two different certificates with one serial number. */
  private static final class DeterministicSigners extends BcECContentSignerBuilder {
    DeterministicSigners() {
      super(
          new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256),
          new AlgorithmIdentifier(NISTObjectIdentifiers.id_sha256));
    }

    @Override
    protected Signer createSigner(AlgorithmIdentifier signature, AlgorithmIdentifier digest) {
      return new DSADigestSigner(
          new ECDSASigner(new HMacDSAKCalculator(new SHA256Digest())), new SHA256Digest());
    }
  }
}
