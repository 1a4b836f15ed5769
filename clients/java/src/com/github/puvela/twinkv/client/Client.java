package com.github.puvela.twinkv.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import javax.net.ssl.SSLContext;

/**
 * A thread-safe HTTP client for twinkv. It repeats a write with one request ID and a recovery token, so that the write applies once.
 * It stays with one endpoint until a call to that one fails. An interrupt ends a request with the code "canceled".
 */
public final class Client {
  public record Item(byte[] key, byte[] value, long version) {}

  /** The position of a transaction in the log of one shard. */
  public record Part(long shard, long version) {}

  /**
   * An acknowledgment. counters has the sums of the additions, in their order. A transaction with keys of several tags has the
   * version 0 and no counters. Instead it has parts, for up to 64 shards.
   */
  public record WriteResult(long version, long stateId, String mode, boolean bothSites, long recoveryToken, List<Long> counters, List<Part> parts) {}

  /** At most one field is not null. A get of an absent key has none. */
  public record BatchResult(Item item, WriteResult write, TwinkvException error) {}

  /** snapshot is a result of {@link #createSnapshot}, or null for the current state. */
  public record ReadOptions(boolean requireBothSites, String snapshot) {
    public static final ReadOptions DEFAULT = new ReadOptions(false, null);
  }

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
  private static final long FEED_RECONNECT_DELAY_MILLIS = 100;
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(408, 429, 502, 503, 504);
  // The codes of those statuses, for the results of a batch.
  private static final Set<String> RETRYABLE_CODES =
      Set.of("overloaded", "timeout", "unavailable", "no_majority", "secondary_unavailable", "writes_held", "closed", "canceled");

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
    return get(key, ReadOptions.DEFAULT);
  }

  public Optional<Item> get(byte[] key, ReadOptions readOptions) {
    return runWithRetries(() -> readKey(key, readOptions), null);
  }

  public WriteResult put(byte[] key, byte[] value) {
    return commit(new Transaction().put(key, value));
  }

  public WriteResult delete(byte[] key) {
    return commit(new Transaction().delete(key));
  }

  public WriteResult commit(Transaction transaction) {
    transaction.checkWrites();
    return runWithRetries(() -> sendTransaction(transaction), transaction);
  }

  /** Returns the token of a snapshot of all shards, which has every write that was acknowledged before the call. */
  public String createSnapshot() {
    return createStartBatch().snapshot();
  }

  private Feed.Batch createStartBatch() {
    JsonObject document = parseDocument(runWithRetries(() -> sendCall("/v1/snapshot", "", ReadOptions.DEFAULT), null));
    String token = document.get("snapshot").getAsString();
    return new Feed.Batch(List.of(), token, token, document.get("time").getAsString(), null, false);
  }

  /** Runs independent operations in one call, and repeats only those that need it. Each result is what get or commit would return or throw. */
  public List<BatchResult> runBatch(List<? extends Operation> operations, ReadOptions readOptions) {
    Map<Integer, Operation> pending = new LinkedHashMap<>();
    for (Operation operation : operations) {
      if (operation instanceof Transaction transaction) {
        transaction.checkWrites();
      }
      pending.put(pending.size(), operation);
    }
    BatchResult[] results = new BatchResult[pending.size()];
    try {
      runWithRetries(() -> pending.isEmpty() ? null : sendBatch(pending, results, readOptions), null);
    } catch (TwinkvException error) {
      pending.forEach((index, operation) -> {
        if (results[index] == null || error.getCode().equals("canceled")) { // Otherwise it has the error of its last attempt.
          results[index] = makeErrorResult(error.getDetails(), operation);
        }
      });
    }
    return List.of(results);
  }

  /** Passes the keys with prefix to visit in their order, from start on and below end, until it returns false. Both bounds may be null. */
  public void scan(byte[] prefix, byte[] start, byte[] end, ReadOptions readOptions, Predicate<Item> visit) {
    String cursor = "";
    do {
      String path = "/v1/scan?prefix=" + escapeBytes(prefix) + (start == null ? "" : "&start=" + escapeBytes(start))
          + (end == null ? "" : "&end=" + escapeBytes(end)) + "&cursor=" + escapeBytes(cursor.getBytes(UTF_8));
      JsonObject page = parseDocument(runWithRetries(() -> sendCall(path, null, readOptions), null));
      for (JsonElement element : page.getAsJsonArray("items")) {
        if (!visit.test(decodeItem(element))) {
          return;
        }
      }
      cursor = page.get("cursor").getAsString();
    } while (!cursor.isEmpty());
  }

  /**
   * Passes each change to visit once, until it returns false or the batch has the snapshot {@code until}. After a failure it continues
   * from the last batch, at the next endpoint. Without a start, the first batch is empty and has a new snapshot.
   */
  public void readFeed(Feed.Options feedOptions, Predicate<Feed.Batch> visit) {
    // Each connection would otherwise start at its own snapshot.
    boolean startsNow = feedOptions.cursor() == null && feedOptions.snapshot() == null && feedOptions.until() == null;
    Feed.Batch startBatch = startsNow ? createStartBatch() : null;
    Feed feed = new Feed(startsNow ? new Feed.Options(feedOptions.prefix(), null, startBatch.snapshot(), null, feedOptions.includeSingleSite()) : feedOptions);
    while (true) {
      try (LineStream lines = runWithRetries(() -> openStream(feed.makePath()), null)) {
        int index = endpointIndex.get();
        try {
          for (Feed.Batch batch = receiveBatch(feed, lines); ; batch = receiveBatch(feed, lines)) {
            if (startBatch != null && !visit.test(startBatch)) { // A promotion could take it back until now.
              return;
            }
            startBatch = null;
            if (!visit.test(batch) || batch.snapshot().equals(feedOptions.until())) {
              return;
            }
          }
        } catch (FailedAttempt failure) {
          if (!failure.isRetryable) {
            throw makeException(failure.details, null);
          }
          options.reportRetry.accept(failure.details);
          skipEndpoint(index);
        }
        Thread.sleep(FEED_RECONNECT_DELAY_MILLIS);
      } catch (InterruptedException interrupt) {
        throw makeCancellation(null);
      }
    }
  }

  private LineStream openStream(String path) throws FailedAttempt, InterruptedException {
    int index = endpointIndex.get();
    LineStream lines = new LineStream(options.callTimeout);
    FailedAttempt failure;
    try {
      int status = lines.open(http, HttpRequest.newBuilder(endpoints.get(index).resolve(path)));
      if (status == 200) {
        return lines;
      }
      try (lines) {
        failure = new FailedAttempt(parseError(status, lines.readLine()), RETRYABLE_STATUSES.contains(status));
      }
    } catch (IOException error) {
      failure = makeConnectionFailure(index, error);
    }
    if (failure.isRetryable) {
      skipEndpoint(index);
    }
    throw failure;
  }

  private Feed.Batch receiveBatch(Feed feed, LineStream lines) throws FailedAttempt, InterruptedException {
    try {
      while (true) {
        JsonObject document = JsonParser.parseString(lines.readLine()).getAsJsonObject();
        if (document.has("error")) {
          JsonObject details = document.getAsJsonObject("error");
          throw new FailedAttempt(details, RETRYABLE_CODES.contains(details.get("code").getAsString()));
        }
        Feed.Batch batch = feed.addLine(document);
        if (batch != null) {
          return batch;
        }
      }
    } catch (IOException error) {
      throw makeConnectionFailure(endpointIndex.get(), error);
    }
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

  private Optional<Item> readKey(byte[] key, ReadOptions readOptions) throws FailedAttempt, InterruptedException {
    try {
      HttpResponse<byte[]> response = sendCall("/v1/kv/" + escapeBytes(key), null, readOptions);
      return Optional.of(new Item(key, response.body(), Long.parseLong(response.headers().firstValue("ETag").orElseThrow().replace("\"", ""))));
    } catch (FailedAttempt failure) {
      if (failure.code.equals("not_found")) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /** Fails an attempt that the cluster might no longer recognize as a repetition. */
  private static void checkWindow(Transaction transaction, boolean isRetryable) throws FailedAttempt {
    if (transaction.isWindowExpired()) {
      JsonObject details = makeErrorDocument("retry_expired", "request_id=" + transaction.document.get("request_id") + " was first sent over "
          + Transaction.DEDUPLICATION_WINDOW.toSeconds() + " s ago, so another attempt could apply it twice");
      details.addProperty("outcome", "not-applied");
      throw new FailedAttempt(details, isRetryable);
    }
  }

  private void assignRecoveryToken(Transaction transaction) throws FailedAttempt, InterruptedException {
    if (transaction.recoveryToken == 0) {
      if (recoveryToken == 0) { // Any get returns it, and the certificate covers this key.
        readKey(transaction.writtenKey, ReadOptions.DEFAULT);
      }
      transaction.recoveryToken = recoveryToken;
    }
  }

  /** Finishes each transaction whose key is refused or whose window has ended. A retry takes the keys in a random order, because a shard may be unavailable. */
  private void assignBatchTokens(Map<Integer, Operation> pending, BatchResult[] results) throws FailedAttempt, InterruptedException {
    List<Integer> indexes = new ArrayList<>(pending.keySet());
    if (results[indexes.get(0)] != null) {
      Collections.shuffle(indexes);
    }
    for (int index : indexes) {
      if (!(pending.get(index) instanceof Transaction transaction)) {
        continue;
      }
      try {
        checkWindow(transaction, false);
        assignRecoveryToken(transaction);
      } catch (FailedAttempt failure) {
        if (failure.isRetryable) {
          pending.forEach((pendingIndex, operation) -> results[pendingIndex] = makeErrorResult(failure.details, operation));
          throw failure;
        }
        results[index] = makeErrorResult(failure.details, pending.remove(index));
      }
    }
  }

  private static BatchResult makeErrorResult(JsonObject details, Operation operation) {
    return new BatchResult(null, null, makeException(details.deepCopy(), operation instanceof Transaction transaction ? transaction : null));
  }

  private WriteResult sendTransaction(Transaction transaction) throws FailedAttempt, InterruptedException {
    checkWindow(transaction, false);
    assignRecoveryToken(transaction);
    try {
      return recordSuccess(transaction, parseDocument(sendCall("/v1/txn", transaction.startAttempt().toString(), ReadOptions.DEFAULT, List.of(transaction))));
    } catch (FailedAttempt failure) {
      failure.isRetryable |= transaction.recordFailure(failure.details);
      throw failure;
    }
  }

  private WriteResult recordSuccess(Transaction transaction, JsonObject result) {
    transaction.requiresToken = true; // A repetition after a recovery must not execute it again.
    recordResponse(result);
    return new WriteResult(getLong(result, "version"), getLong(result, "state_id"), result.get("mode").getAsString(),
        result.get("both_sites").getAsBoolean(), getLong(result, "recovery_token"), convertList(result, "counters", JsonElement::getAsLong),
        convertList(result, "parts", part -> new Part(getLong(part.getAsJsonObject(), "shard"), getLong(part.getAsJsonObject(), "version"))));
  }

  /** Removes each finished operation from pending, and throws a FailedAttempt unless that leaves none. */
  private Void sendBatch(Map<Integer, Operation> pending, BatchResult[] results, ReadOptions readOptions) throws FailedAttempt, InterruptedException {
    assignBatchTokens(pending, results);
    if (pending.isEmpty()) {
      return null;
    }
    int index = endpointIndex.get();
    FailedAttempt callFailure = null;
    Iterator<JsonElement> documents = null;
    try {
      documents = parseDocument(sendCall("/v1/batch", startBatchAttempt(pending.values()), readOptions, pending.values()))
          .getAsJsonArray("results").iterator();
    } catch (FailedAttempt failure) {
      callFailure = failure;
    }
    FailedAttempt retryCause = null;
    for (Map.Entry<Integer, Operation> entry : new LinkedHashMap<>(pending).entrySet()) {
      Transaction transaction = entry.getValue() instanceof Transaction found ? found : null;
      try {
        if (callFailure != null) {
          throw new FailedAttempt(callFailure.details.deepCopy(), callFailure.isRetryable);
        }
        results[entry.getKey()] = convertBatchResult(transaction, documents.next().getAsJsonObject());
      } catch (FailedAttempt failure) {
        failure.isRetryable |= transaction != null && transaction.recordFailure(failure.details);
        results[entry.getKey()] = makeErrorResult(failure.details, transaction);
        if (failure.isRetryable) {
          retryCause = failure;
          continue;
        }
      }
      pending.remove(entry.getKey());
    }
    if (retryCause != null) {
      skipEndpoint(index);
      throw retryCause;
    }
    return null;
  }

  private static String startBatchAttempt(Collection<Operation> operations) {
    JsonArray elements = new JsonArray();
    for (Operation operation : operations) {
      JsonObject element = new JsonObject();
      if (operation instanceof Transaction transaction) {
        element.add("transaction", transaction.startAttempt());
      } else {
        element.add("get", Transaction.encodeKey(((Operation.Get) operation).key()));
      }
      elements.add(element);
    }
    return "{\"operations\":" + elements + "}";
  }

  /** Takes a null transaction for a get. */
  private BatchResult convertBatchResult(Transaction transaction, JsonObject document) throws FailedAttempt {
    if (document.has("write")) {
      return new BatchResult(null, recordSuccess(transaction, document.getAsJsonObject("write")), null);
    }
    if (document.has("item")) {
      return new BatchResult(decodeItem(document.get("item")), null, null);
    }
    JsonObject details = document.getAsJsonObject("error");
    recordResponse(details);
    String code = details.get("code").getAsString();
    if (code.equals("not_found")) {
      return new BatchResult(null, null, null);
    }
    throw new FailedAttempt(details, RETRYABLE_CODES.contains(code));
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
      throw makeCancellation(transaction);
    }
  }

  private static TwinkvException makeCancellation(Transaction transaction) {
    Thread.currentThread().interrupt();
    return makeException(makeErrorDocument("canceled", "the thread was interrupted"), transaction);
  }

  private static TwinkvException makeException(JsonObject details, Transaction transaction) {
    if (transaction != null && transaction.hasUnknownAttempt) {
      details.add("request_id", transaction.document.get("request_id"));
      return new TwinkvException.OutcomeUnknown(details);
    }
    // A transaction that has taken a new recovery token has no result yet.
    boolean isRejected = Transaction.REJECTION_CODES.contains(details.get("code").getAsString()) && transaction != null && transaction.requiresToken;
    return isRejected ? new TwinkvException.Rejected(details) : new TwinkvException(details, "not-applied");
  }

  private HttpResponse<byte[]> sendCall(String path, String body, ReadOptions readOptions) throws FailedAttempt, InterruptedException {
    return sendCall(path, body, readOptions, List.of());
  }

  /** Chooses the endpoint only after the wait for a connection, because the calls that held one may have left theirs. */
  private HttpResponse<byte[]> sendCall(String path, String body, ReadOptions readOptions, Collection<? extends Operation> operations)
      throws FailedAttempt, InterruptedException {
    connectionLimit.acquire();
    try {
      for (Operation operation : operations) { // That wait has no bound. The next attempt fails only the expired transactions of a batch.
        if (operation instanceof Transaction transaction) {
          checkWindow(transaction, true);
        }
      }
      return callCurrentEndpoint(path, body, readOptions);
    } finally {
      connectionLimit.release();
    }
  }

  /** Sends one POST with body, or one GET without. A retryable failure selects the next endpoint. */
  private HttpResponse<byte[]> callCurrentEndpoint(String path, String body, ReadOptions readOptions) throws FailedAttempt, InterruptedException {
    int index = endpointIndex.get();
    HttpRequest.Builder request = HttpRequest.newBuilder(endpoints.get(index).resolve(path));
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    if (readOptions.requireBothSites) {
      request.header("Twinkv-Require-Both-Sites", "true");
    }
    if (readOptions.snapshot != null) {
      request.header("Twinkv-Snapshot", readOptions.snapshot);
    }
    FailedAttempt failure;
    try {
      HttpResponse<byte[]> response = exchangeMessages(request.build());
      response.headers().firstValueAsLong("Twinkv-Recovery-Token").ifPresent(token -> recoveryToken = token);
      if (response.statusCode() == 200) {
        return response;
      }
      failure = new FailedAttempt(parseError(response.statusCode(), new String(response.body(), UTF_8)), RETRYABLE_STATUSES.contains(response.statusCode()));
      recordResponse(failure.details);
    } catch (ExecutionException | TimeoutException error) {
      failure = makeConnectionFailure(index, error);
    }
    if (failure.isRetryable) {
      skipEndpoint(index);
    }
    throw failure;
  }

  private FailedAttempt makeConnectionFailure(int index, Exception error) {
    return new FailedAttempt(makeErrorDocument("connection_failed", endpoints.get(index) + ": " + error), !isUntrustedServer(error));
  }

  private void skipEndpoint(int index) {
    endpointIndex.compareAndSet(index, (index + 1) % endpoints.size());
  }

  private static boolean isUntrustedServer(Throwable error) {
    return error != null && (error instanceof CertificateException || isUntrustedServer(error.getCause()));
  }

  private HttpResponse<byte[]> exchangeMessages(HttpRequest request) throws ExecutionException, TimeoutException, InterruptedException {
    // The timeout of an HttpRequest would not cover the response's body.
    CompletableFuture<HttpResponse<byte[]>> response = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(options.callTimeout.toNanos(), TimeUnit.NANOSECONDS);
    } finally {
      response.cancel(true);
    }
  }

  private void recordResponse(JsonObject document) {
    if (document.has("recovery_token")) {
      recoveryToken = getLong(document, "recovery_token");
    }
    highestStateId.accumulateAndGet(getLong(document, "state_id"), Math::max);
  }

  /** Returns the error document in body. A load balancer's response has none. */
  private static JsonObject parseError(int status, String body) {
    String cause = "it has no code or no outcome";
    try {
      JsonObject document = JsonParser.parseString(body).getAsJsonObject();
      if (document.has("code") && document.has("outcome")) {
        return document;
      }
    } catch (JsonParseException | IllegalStateException error) {
      cause = "it is not a JSON object";
    }
    return makeErrorDocument("unexpected_response", "status=" + status + ": " + cause);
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

  static long getLong(JsonObject document, String name) {
    return document.has(name) ? document.get(name).getAsLong() : 0;
  }

  static <T> List<T> convertList(JsonObject document, String name, Function<JsonElement, T> convert) {
    return document.has(name) ? StreamSupport.stream(document.getAsJsonArray(name).spliterator(), false).map(convert).toList() : List.of();
  }

  private static Item decodeItem(JsonElement element) {
    JsonObject document = element.getAsJsonObject();
    return new Item(decodeField("key", document), decodeField("value", document), getLong(document, "version"));
  }

  static byte[] decodeField(String name, JsonObject document) {
    return document.has(name) ? document.get(name).getAsString().getBytes(UTF_8) : Base64.getDecoder().decode(document.get(name + "_base64").getAsString());
  }

  /** Also escapes a dot, because URI.resolve removes the path segments "." and "..". */
  static String escapeBytes(byte[] data) {
    StringBuilder text = new StringBuilder();
    for (byte value : data) {
      if (value > 0 && (Character.isLetterOrDigit(value) || value == '-' || value == '_')) {
        text.append((char) value);
      } else {
        HexFormat.of().toHexDigits(text.append('%'), value);
      }
    }
    return text.toString();
  }
}
