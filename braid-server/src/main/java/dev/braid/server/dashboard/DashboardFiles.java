package dev.braid.server.dashboard;

import dev.braid.server.http.Response;
import dev.braid.server.http.Route;
import dev.braid.server.http.Router;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Serves the dashboard. No request selects a file by name: each file has a route of its own. */
public final class DashboardFiles {
  public static final Route GET_PAGE = Route.ofPublic("/");

  private static final List<String> ASSET_NAMES =
      List.of(
          "api.js",
          "chart.js",
          "demo.js",
          "dom.js",
          "format.js",
          "icon.svg",
          "keys.js",
          "main.js",
          "recoveries.js",
          "settings.json",
          "style.css",
          "summary.js",
          "task-map.js",
          "trends.js");

  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "css", "text/css; charset=utf-8",
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "json", "application/json",
          "svg", "image/svg+xml");

  /** Allows nothing from another origin, no inline script, no HTML from strings and no framing. */
  private static final Map<AsciiString, String> HEADERS =
      Map.of(
          HttpHeaderNames.CONTENT_SECURITY_POLICY,
          "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'");

  private DashboardFiles() {}

  public static void addRoutes(Router router) {
    addFile(router, GET_PAGE, "index.html");
    ASSET_NAMES.forEach(name -> addFile(router, createAssetRoute(name), name));
  }

  public static Route createAssetRoute(String name) {
    return Route.ofPublic("/dashboard/" + name);
  }

  private static void addFile(Router router, Route route, String name) {
    String contentType =
        Objects.requireNonNull(CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1)));
    Response response = new Response(HttpResponseStatus.OK, contentType, readFile(name), HEADERS);
    router.addRoute(route, request -> CompletableFuture.completedFuture(response));
  }

  private static byte[] readFile(String name) {
    try (InputStream input = DashboardFiles.class.getResourceAsStream(name)) {
      return Objects.requireNonNull(input, name).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
