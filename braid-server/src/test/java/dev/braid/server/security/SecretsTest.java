package dev.braid.server.security;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.security.KeyPairGenerator;
import java.util.List;
import java.util.stream.Stream;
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
