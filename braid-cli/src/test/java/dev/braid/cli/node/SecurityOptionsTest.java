package dev.braid.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.server.security.SecuritySettings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecurityOptionsTest {
  private static final String RANDOM_SECRET = "7c1e94b0d35fa8267e09c4b1f3a5d862";

  @Test
  void nodeRefusesAGuessableClusterSecretAtAnyPosition() {
    assertThat(readSettings(RANDOM_SECRET).clusterSecrets()).hasSize(1);
    assertThatThrownBy(() -> readSettings(RANDOM_SECRET + " " + "s".repeat(32)))
        .hasMessageContaining("openssl rand -hex 32")
        .hasMessageNotContaining("ssss");
  }

  private static SecuritySettings readSettings(String secrets) {
    return new SecurityOptions()
        .readSettings(Map.of("BRAID_CLUSTER_SECRET", secrets, "BRAID_ADMIN_TOKEN", "a".repeat(32)));
  }
}
