package dev.braid.server.security;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.Extension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretsTest {
  private static final String VALUE = "0123456789abcdef0123456789abcdef";

  @ParameterizedTest
  @ValueSource(strings = {"%s", "%s\n", "\uFEFF%s\r\n", "\n  %s \t\n\n"})
  void whiteSpaceAndByteOrderMarkAreNoPartOfASecret(String format) {
    assertThat(Secret.parseList(format.formatted(VALUE), "file"))
        .map(Secret::revealValue)
        .containsExactly(VALUE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "0123456789abcdef", "\"%s\"", "%s\n0123456789", "%sé"})
  void malformedSecretIsRefusedWithoutBeingShown(String format) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Secret.parseList(format.formatted(VALUE), "the-file"))
        .withMessageContaining("the-file")
        .withMessageNotContaining("0123456789");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa",
        "0123456789abcdef0123456789abcdef",
        "12345678901234567890123456789012",
        "abcdefghijklmnopqrstuvwxyzABCDEF",
        "qwertyuiopasdfghjklzxcvbnm123456",
        "00000000-0000-0000-0000-000000000001",
        "deadbeefdeadbeefdeadbeefdeadbeef",
        "changemechangemechangemechangeme",
        "my-super-secret-cluster-password",
        "braid/production/cluster/secret/v1",
        "correcthorsebatterystaplesecrets",
        "braid_production_cluster_secret_2024",
        "REPLACE_THIS_WITH_A_RANDOM_SECRET_VALUE",
        "ThisIsTheSecretOfOurProductionCluster1"
      })
  void patternOrTextIsGuessable(String value) {
    assertThat(Secret.parseList(value, "test").get(0).isGuessable()).isTrue();
  }

  @Test
  void shortestRandomValuesAreNotGuessable() {
    Random random = new Random(1);
    byte[] bytes = new byte[24];
    for (int index = 0; index < 20_000; index++) {
      random.nextBytes(bytes);
      assertThat(
              List.of(
                  HexFormat.of().formatHex(bytes, 0, 16),
                  Base64.getEncoder().encodeToString(bytes),
                  Base64.getUrlEncoder().encodeToString(bytes),
                  UUID.nameUUIDFromBytes(bytes).toString()))
          .noneMatch(GuessabilityCheck::isGuessable);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 128, 1024})
  void randomLowercaseLettersAreNoText(int length) {
    Random random = new Random(1);
    for (int index = 0; index < 500; index++) {
      String value = new String(random.ints(length, 'a', 'z' + 1).toArray(), 0, length);
      assertThat(GuessabilityCheck.isGuessable(value)).as(value).isFalse();
    }
  }

  @Test
  void settingsDoNotPrintTheirSecrets() {
    assertThat(TestSecrets.createSettings("a", null).toString())
        .doesNotContain("aaaa", TestSecrets.ADMIN_TOKEN, TestSecrets.READ_TOKEN);
  }

  @Test
  void tokenMustDifferFromTheClusterSecret() {
    List<Secret> secrets = Secret.parseList(VALUE, "test");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SecuritySettings(secrets, secrets, List.of(), null))
        .withMessageContaining("must all differ");
  }

  /** The name holds a hash of the key. If it changes, nodes of two versions refuse each other. */
  @Test
  void secretAlwaysDerivesTheSameAuthority() throws Exception {
    ClusterAuthority authority = TestSecrets.createAuthority("a");
    assertThat(authority.getCertificate().getSubjectX500Principal().getName())
        .isEqualTo("CN=Braid cluster be99afe15165af18");
    assertThat(authority.formatCertificate())
        .isEqualTo(TestSecrets.createAuthority("a").formatCertificate())
        .isNotEqualTo(TestSecrets.createAuthority("b").formatCertificate());
  }

  @Test
  void authorityCannotVouchForOtherSites() {
    byte[] constraints =
        TestSecrets.createAuthority("a")
            .getCertificate()
            .getExtensionValue(Extension.nameConstraints.getId());

    expectFailure(
        "The cluster's certificate authority can vouch for any site",
        "not to be null",
        () -> assertThat(constraints).isNotNull());
  }

  @Test
  void nodeCertificateDoesNotConfirmAGuessOfTheSecret() throws Exception {
    var nodeKey = KeyPairGenerator.getInstance("EC").generateKeyPair().getPublic();
    var issuer =
        TestSecrets.createAuthority("b")
            .issueCertificate(nodeKey, List.of("localhost"))
            .getIssuerX500Principal();

    List<String> confirmedGuesses =
        Stream.of("a", "b", "c")
            .filter(
                guess ->
                    issuer.equals(
                        TestSecrets.createAuthority(guess)
                            .getCertificate()
                            .getSubjectX500Principal()))
            .toList();

    expectFailure(
        "A client can test guesses of the cluster secret offline",
        "[\"b\"]",
        () -> assertThat(confirmedGuesses).isEmpty());
  }
}
