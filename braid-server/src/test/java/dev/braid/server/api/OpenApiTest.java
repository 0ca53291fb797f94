package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.OpenApiDocument;
import dev.braid.server.dashboard.DashboardFiles;
import dev.braid.server.http.Access;
import dev.braid.server.http.Route;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenApiTest {
  @Test
  void documentHasExactlyThePublicRoutesWithTheirTokens() throws IllegalAccessException {
    List<Route> routes = new ArrayList<>(List.of(DashboardFiles.GET_PAGE));
    for (Field field : Routes.class.getDeclaredFields()) {
      if (field.getType() == Route.class) {
        routes.add((Route) field.get(null));
      }
    }
    routes.removeIf(route -> route.requiredAccess() == Access.NODE);
    OpenApiDocument document = new OpenApiDocument();

    assertThat(document.listSignatures())
        .as("the operations in docs/openapi.yaml")
        .containsExactlyInAnyOrderElementsOf(routes.stream().map(Route::formatSignature).toList());
    for (Route route : routes) {
      List<String> expectedTokens =
          switch (route.requiredAccess()) {
            case READ -> List.of("readToken", "adminToken");
            case ADMIN -> List.of("adminToken");
            default -> List.of();
          };
      assertThat(document.listTokens(route.formatSignature()))
          .as(route.formatSignature())
          .isEqualTo(expectedTokens);
    }
  }
}
