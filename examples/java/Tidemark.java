import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;

/** Calls the HTTP API of one node, and of the next after a failure of that node. It repeats no request. */
final class Tidemark {
    /** An error reply. After any code but outcome_unknown, a write has not taken effect. */
    static final class RequestException extends IOException {
        private static final long serialVersionUID = 1;
        final String code;

        RequestException(Map<?, ?> error) {
            super(error.get("code") + ": " + error.get("message"));
            code = (String) error.get("code");
        }
    }

    /** This exceeds the node's own timeout of 5 s, so that its error arrives first. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
    private final AtomicInteger nodeIndex = new AtomicInteger();
    private final List<String> nodeUrls;

    Tidemark(List<String> nodeUrls) {
        this.nodeUrls = nodeUrls;
    }

    Map<?, ?> sendGet(String path, Map<String, String> parameters) throws IOException, InterruptedException {
        String query = parameters.entrySet().stream()
                .map(parameter -> parameter.getKey() + "=" + URLEncoder.encode(parameter.getValue(), UTF_8))
                .collect(Collectors.joining("&"));
        return sendRequest(path + "?" + query, HttpRequest.newBuilder());
    }

    Map<?, ?> sendPost(String path, Map<String, ?> body) throws IOException, InterruptedException {
        return sendRequest(path, HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(Json.encodeValue(body))));
    }

    private Map<?, ?> sendRequest(String target, HttpRequest.Builder request) throws IOException, InterruptedException {
        int index = nodeIndex.get();
        try {
            // With TLS, add the header "Authorization: Bearer TOKEN", and trust the cluster's CA.
            return fetchReply(request.uri(URI.create(nodeUrls.get(index) + target)).timeout(TIMEOUT).header("Accept-Encoding", "gzip").build());
        } catch (IOException exception) {
            if (!(exception instanceof RequestException refusal) || refusal.code.equals("unavailable")) {
                nodeIndex.compareAndSet(index, (index + 1) % nodeUrls.size());
            }
            throw exception;
        }
    }

    private Map<?, ?> fetchReply(HttpRequest request) throws IOException, InterruptedException {
        HttpResponse<InputStream> response = client.send(request, HttpResponse.BodyHandlers.ofInputStream());
        boolean isCompressed = response.headers().firstValue("Content-Encoding").isPresent();
        try (InputStream body = isCompressed ? new GZIPInputStream(response.body()) : response.body()) {
            if (!response.headers().allValues("Content-Type").contains("application/json")) {
                throw new IOException("a proxy answered with status " + response.statusCode());
            }
            Map<?, ?> reply = Json.decodeObject(new String(body.readAllBytes(), UTF_8));
            if (reply.get("error") instanceof Map<?, ?> error) {
                throw new RequestException(error);
            }
            return reply;
        }
    }
}
