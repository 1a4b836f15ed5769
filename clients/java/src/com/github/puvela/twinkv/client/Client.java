package com.github.puvela.twinkv.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;

/**
 * A thread-safe HTTP client for twinkv. It repeats a write with one request ID and a recovery token, so that the write applies once.
 * It stays with one endpoint until a call to that one fails. An interrupt ends a request with the code "canceled".
 */
public final class Client {
  public record Item(byte[] key, byte[] value, long version) {}

  /** An acknowledgment. counters has the sums of the additions, in their order. */
  public record WriteResult(long version, long stateId, String mode, boolean bothSites, long recoveryToken, List<Long> counters) {}

  /**
   * @param sslContext has the client's certificate, or is null
   * @param retryTimeout is how long a request is repeated
   * @param callTimeout must exceed the cluster's max_write_stall
   * @param reportRetry takes the error document of each attempt that is repeated after a delay
   */
  public record Options(SSLContext sslContext, Duration retryTimeout, Duration callTimeout, Consumer<JsonObject> reportRetry) {
    public static final Options DEFAULT = new Options(null, Duration.ofMinutes(1), Duration.ofSeconds(15), details -> {});
  }

  // The cluster deduplicates the calls that are sent within 10 minutes.
  private static final Duration MAX_RETRY_TIMEOUT = Duration.ofMinutes(9);
  private static final int MAX_CONNECTION_COUNT = 64;
  private static final Set<String> REJECTION_CODES = Set.of("condition_failed", "out_of_bounds", "overflow", "not_integer", "recovery_token_changed");
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(408, 429, 502, 503, 504);

  private final List<URI> endpoints;
  private final Options options;
  private final HttpClient http;
  private final Semaphore connectionLimit = new Semaphore(MAX_CONNECTION_COUNT);
  private final AtomicInteger endpointIndex = new AtomicInteger();
  private final AtomicLong highestStateId = new AtomicLong();
  private volatile long recoveryToken;

  public Client(List<URI> endpoints, Options options) {
    Set<String> schemes = options.sslContext == null ? Set.of("http", "https") : Set.of("https");
    if (endpoints.isEmpty() || !endpoints.stream().allMatch(url -> url.getHost() != null && schemes.contains(Objects.toString(url.getScheme())))) {
      throw new IllegalArgumentException("endpoints=" + endpoints + ", expected URLs with a scheme in " + schemes);
    }
    if (options.retryTimeout.compareTo(MAX_RETRY_TIMEOUT) > 0) {
      throw new IllegalArgumentException("retryTimeout=" + options.retryTimeout + ", expected at most " + MAX_RETRY_TIMEOUT);
    }
    this.endpoints = List.copyOf(endpoints);
    this.options = options;
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(options.callTimeout);
    http = (options.sslContext == null ? builder : builder.sslContext(options.sslContext)).build();
  }

  /** Returns the highest state ID in any response, which is evidence for `twinkv dr fence`. */
  public long getHighestStateId() {
    return highestStateId.get();
  }

  public Optional<Item> get(byte[] key) {
    return get(key, false);
  }

  public Optional<Item> get(byte[] key, boolean requireBothSites) {
    return runWithRetries(() -> readKey(key, requireBothSites), null);
  }

  public WriteResult put(byte[] key, byte[] value) {
    return commit(new Transaction().put(key, value));
  }

  public WriteResult delete(byte[] key) {
    return commit(new Transaction().delete(key));
  }

  public WriteResult commit(Transaction transaction) {
    if (transaction.writtenKey == null) {
      throw new IllegalArgumentException("the transaction has no write");
    }
    return runWithRetries(() -> sendTransaction(transaction), transaction);
  }

  /** Passes the keys with prefix to visit in their order, from start on and below end, until it returns false. Both bounds may be null. */
  public void scan(byte[] prefix, byte[] start, byte[] end, boolean requireBothSites, Predicate<Item> visit) {
    String cursor = "";
    do {
      String path = "/v1/scan?prefix=" + escapeBytes(prefix) + (start == null ? "" : "&start=" + escapeBytes(start))
          + (end == null ? "" : "&end=" + escapeBytes(end)) + "&cursor=" + escapeBytes(cursor.getBytes(UTF_8));
      JsonObject page = parseDocument(runWithRetries(() -> sendCall(path, null, requireBothSites), null));
      for (JsonElement element : page.getAsJsonArray("items")) {
        JsonObject document = element.getAsJsonObject();
        Item item = new Item(decodeField("key", document), decodeField("value", document), getLong(document, "version"));
        if (!visit.test(item)) {
          return;
        }
      }
      cursor = page.get("cursor").getAsString();
    } while (!cursor.isEmpty());
  }

  private interface Attempt<T> {
    T run() throws FailedAttempt, InterruptedException;
  }

  private static final class FailedAttempt extends Exception {
    private static final long serialVersionUID = 1;
    final transient JsonObject details;
    final String code;
    boolean isRetryable;

    FailedAttempt(JsonObject details, boolean isRetryable) {
      this.details = details;
      this.code = details.get("code").getAsString();
      this.isRetryable = isRetryable;
    }
  }

  private Optional<Item> readKey(byte[] key, boolean requireBothSites) throws FailedAttempt, InterruptedException {
    try {
      HttpResponse<byte[]> response = sendCall("/v1/kv/" + escapeBytes(key), null, requireBothSites);
      return Optional.of(new Item(key, response.body(), Long.parseLong(response.headers().firstValue("ETag").orElseThrow().replace("\"", ""))));
    } catch (FailedAttempt failure) {
      if (failure.code.equals("not_found")) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  private WriteResult sendTransaction(Transaction transaction) throws FailedAttempt, InterruptedException {
    if (transaction.recoveryToken == 0) {
      if (recoveryToken == 0) { // Any get returns it, and the certificate covers this key.
        readKey(transaction.writtenKey, false);
      }
      transaction.recoveryToken = recoveryToken;
    }
    transaction.document.addProperty("if_recovery_token", transaction.recoveryToken);
    boolean hadUnknownAttempt = transaction.hasUnknownAttempt;
    transaction.hasUnknownAttempt = true;
    JsonObject result;
    try {
      result = parseDocument(sendCall("/v1/txn", transaction.document.toString(), false));
    } catch (FailedAttempt failure) {
      boolean isRejection = REJECTION_CODES.contains(failure.code);
      boolean isUnknown = !failure.details.get("outcome").getAsString().equals("not-applied");
      // Only a final rejection also covers the earlier attempts.
      transaction.hasUnknownAttempt = isUnknown || hadUnknownAttempt && !isRejection;
      failure.isRetryable |= isRejection && isUnknown;
      if (failure.code.equals("recovery_token_changed") && !transaction.requiresToken) {
        transaction.recoveryToken = getLong(failure.details, "recovery_token");
        failure.isRetryable = true;
      } else if (isRejection && !isUnknown) {
        transaction.requiresToken = true; // A repetition after a recovery must not revive it.
      }
      throw failure;
    }
    transaction.requiresToken = true; // A repetition after a recovery must not execute it again.
    recordResponse(result);
    List<Long> counters = new ArrayList<>();
    if (result.has("counters")) {
      result.getAsJsonArray("counters").forEach(counter -> counters.add(counter.getAsLong()));
    }
    return new WriteResult(getLong(result, "version"), getLong(result, "state_id"), result.get("mode").getAsString(),
        result.get("both_sites").getAsBoolean(), getLong(result, "recovery_token"), List.copyOf(counters));
  }

  /** Takes a null transaction for a read. */
  private <T> T runWithRetries(Attempt<T> attempt, Transaction transaction) {
    long start = System.nanoTime();
    try {
      for (long delayMillis = 20; ; delayMillis = Math.min(2 * delayMillis, 1000)) {
        try {
          return attempt.run();
        } catch (FailedAttempt failure) {
          if (!failure.isRetryable || System.nanoTime() - start >= options.retryTimeout.toNanos()) {
            throw makeException(failure.details, transaction);
          }
          options.reportRetry.accept(failure.details);
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis));
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw makeException(makeErrorDocument("canceled", "the thread was interrupted"), transaction);
    }
  }

  private static TwinkvException makeException(JsonObject details, Transaction transaction) {
    if (transaction != null && transaction.hasUnknownAttempt) {
      details.add("request_id", transaction.document.get("request_id"));
      return new TwinkvException.OutcomeUnknown(details);
    }
    return REJECTION_CODES.contains(details.get("code").getAsString()) ? new TwinkvException.Rejected(details) : new TwinkvException(details, "not-applied");
  }

  /** Sends one POST with body, or one GET without. A retryable failure selects the next endpoint. */
  private HttpResponse<byte[]> sendCall(String path, String body, boolean requireBothSites) throws FailedAttempt, InterruptedException {
    int index = endpointIndex.get();
    HttpRequest.Builder request = HttpRequest.newBuilder(endpoints.get(index).resolve(path));
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    if (requireBothSites) {
      request.header("Twinkv-Require-Both-Sites", "true");
    }
    FailedAttempt failure;
    try {
      HttpResponse<byte[]> response = exchangeMessages(request.build());
      response.headers().firstValueAsLong("Twinkv-Recovery-Token").ifPresent(token -> recoveryToken = token);
      if (response.statusCode() == 200) {
        return response;
      }
      failure = new FailedAttempt(parseError(response), RETRYABLE_STATUSES.contains(response.statusCode()));
      recordResponse(failure.details);
    } catch (ExecutionException | TimeoutException error) {
      failure = new FailedAttempt(makeErrorDocument("connection_failed", endpoints.get(index) + ": " + error), true);
    }
    if (failure.isRetryable) {
      endpointIndex.compareAndSet(index, (index + 1) % endpoints.size());
    }
    throw failure;
  }

  private HttpResponse<byte[]> exchangeMessages(HttpRequest request) throws ExecutionException, TimeoutException, InterruptedException {
    connectionLimit.acquire();
    try {
      // The timeout of an HttpRequest would not cover the response's body.
      CompletableFuture<HttpResponse<byte[]>> response = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
      try {
        return response.get(options.callTimeout.toNanos(), TimeUnit.NANOSECONDS);
      } finally {
        response.cancel(true);
      }
    } finally {
      connectionLimit.release();
    }
  }

  private void recordResponse(JsonObject document) {
    if (document.has("recovery_token")) {
      recoveryToken = getLong(document, "recovery_token");
    }
    highestStateId.accumulateAndGet(getLong(document, "state_id"), Math::max);
  }

  /** Returns the error document of response. A load balancer's response has none. */
  private static JsonObject parseError(HttpResponse<byte[]> response) {
    String cause = "it has no code or no outcome";
    try {
      JsonObject document = parseDocument(response);
      if (document.has("code") && document.has("outcome")) {
        return document;
      }
    } catch (JsonParseException | IllegalStateException error) {
      cause = "it is not a JSON object";
    }
    return makeErrorDocument("unexpected_response", "status=" + response.statusCode() + ": " + cause);
  }

  private static JsonObject makeErrorDocument(String code, String message) {
    JsonObject document = new JsonObject();
    document.addProperty("code", code);
    document.addProperty("outcome", "outcome-unknown");
    document.addProperty("message", message);
    return document;
  }

  private static JsonObject parseDocument(HttpResponse<byte[]> response) {
    return JsonParser.parseString(new String(response.body(), UTF_8)).getAsJsonObject();
  }

  private static long getLong(JsonObject document, String name) {
    return document.has(name) ? document.get(name).getAsLong() : 0;
  }

  private static byte[] decodeField(String name, JsonObject document) {
    return document.has(name) ? document.get(name).getAsString().getBytes(UTF_8) : Base64.getDecoder().decode(document.get(name + "_base64").getAsString());
  }

  private static String escapeBytes(byte[] data) {
    return HexFormat.of().withPrefix("%").formatHex(data);
  }
}
