package io.stretchlog.controller.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.stretchlog.monitoring.HttpResponses;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the status page's static files. They hold no data: the page calls the admin API. */
public final class StatusPage implements HttpHandler {
  /** The response at {@link #PATH}: the answering controller's region, and every region's page. */
  public record Links(String region, Map<String, String> urlsByRegion) {
    public static final String PATH = "/v1/status-pages";
  }

  private static final Pattern FILE_PATH = Pattern.compile("/([a-z]+\\.(html|css|js|svg))");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Trusted Types make the browser refuse every API that would parse a string as markup. */
  private static final String SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    Matcher file = FILE_PATH.matcher(path.equals("/") ? "/index.html" : path);
    try (InputStream content =
        file.matches() ? StatusPage.class.getResourceAsStream("page/" + file.group(1)) : null) {
      if (content == null) {
        HttpResponses.sendText(
            exchange, 404, "not found: try /, /metrics, /healthz, /readyz or /v1/status");
        return;
      }
      exchange.getResponseHeaders().set("Content-Security-Policy", SECURITY_POLICY);
      HttpResponses.sendBody(
          exchange,
          200,
          CONTENT_TYPES.get(file.group(2)) + "; charset=utf-8",
          content.readAllBytes());
    }
  }
}
