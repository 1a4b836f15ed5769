package com.github.puvela.twinkv.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.puvela.twinkv.client.EndpointSelector.Route;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.NoSuchAlgorithmException;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import javax.net.ssl.SSLContext;

/**
 * A thread-safe HTTP client for twinkv. It repeats a write with one request ID and a recovery token, so that the write applies once.
 * It stays with one endpoint until that one fails. An interrupt ends a request with the code "canceled".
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
   * @param sslContext has the client's certificate, as from {@link Certificates#loadContext}, or is null
   * @param retryTimeout is how long a request is repeated
   * @param callTimeout must exceed the cluster's max_write_stall
   * @param reportRetry takes the error document of each attempt that is repeated after a delay
   */
  public record Options(SSLContext sslContext, Duration retryTimeout, Duration callTimeout, Consumer<JsonObject> reportRetry) {
    public static final Options DEFAULT = new Options(null, Duration.ofMinutes(1), Duration.ofSeconds(15), details -> {});
  }

  // The cluster deduplicates the calls that are sent within 10 minutes.
  private static final Duration MAX_RETRY_TIMEOUT = Duration.ofMinutes(9);
  // A promotion during a longer wait for the first token may have dropped the final rejection of another call with the request ID.
  private static final Duration MAX_TOKEN_DELAY = Duration.ofSeconds(2);
  private static final long MIN_TOKEN_AFTER_PROMOTION = 200_000_000;
  private static final int MAX_CONNECTION_COUNT = 64;
  private static final int MAX_DOCUMENT_SIZE = 8 << 20;
  private static final long FEED_RECONNECT_DELAY_MILLIS = 100;
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(408, 429, 502, 503, 504);
  // The results of a batch and the errors of a feed have only a code.
  private static final Set<String> RETRYABLE_CODES =
      Set.of("overloaded", "timeout", "unavailable", "no_majority", "secondary_unavailable", "writes_held", "closed", "canceled", "cluster_changed");

  private final List<URI> endpoints;
  private final Options options;
  private final HttpClient http;
  private final Semaphore connectionLimit = new Semaphore(MAX_CONNECTION_COUNT);
  private final EndpointSelector selector;
  private final ClusterTracker tracker;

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
    try {
      http = builder.sslContext(NodeContext.wrapContext(options.sslContext == null ? SSLContext.getDefault() : options.sslContext)).build();
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("sslContext is null, and the platform has no default", error);
    }
    selector = new EndpointSelector(endpoints.size(), this::probeEndpoint);
    tracker = new ClusterTracker(selector);
  }

  /** Returns the highest state ID in any response of the current cluster, which is evidence for `twinkv dr fence`. */
  public long getHighestStateId() {
    return tracker.getHighestStateId();
  }

  public Optional<Item> get(byte[] key) {
    return get(key, ReadOptions.DEFAULT);
  }

  public Optional<Item> get(byte[] key, ReadOptions readOptions) {
    return runWithRetries(route -> readKey(route, key, readOptions), null);
  }

  public WriteResult put(byte[] key, byte[] value) {
    return commit(new Transaction().put(key, value));
  }

  public WriteResult delete(byte[] key) {
    return commit(new Transaction().delete(key));
  }

  public WriteResult commit(Transaction transaction) {
    transaction.checkWrites();
    return runWithRetries(route -> sendTransaction(route, transaction), transaction);
  }

  /** Returns the token of a snapshot of all shards, which has every write that was acknowledged before the call. */
  public String createSnapshot() {
    return createStartBatch().snapshot();
  }

  private Feed.Batch createStartBatch() {
    JsonObject document = parseDocument(runWithRetries(route -> sendCall(route, "/v1/snapshot", "", ReadOptions.DEFAULT), null));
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
      runWithRetries(route -> pending.isEmpty() ? null : sendBatch(route, pending, results, readOptions), null);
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
      JsonObject page = parseDocument(runWithRetries(route -> sendCall(route, path, null, readOptions), null));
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
      OpenStream stream = runWithRetries(route -> openStream(route, feed.makePath()), null);
      try (LineStream lines = stream.lines) {
        try {
          for (Feed.Batch batch = receiveBatch(stream.route, feed, lines); ; batch = receiveBatch(stream.route, feed, lines)) {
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
          selector.recordFailure(stream.route, "connection_failed"); // The next route starts at the current endpoint.
        }
        Thread.sleep(FEED_RECONNECT_DELAY_MILLIS);
      } catch (InterruptedException interrupt) {
        throw makeCancellation(null);
      }
    }
  }

  private record OpenStream(Route route, LineStream lines) {}

  private OpenStream openStream(Route route, String path) throws FailedAttempt, InterruptedException {
    selector.startCall(route);
    LineStream lines = new LineStream(options.callTimeout);
    try {
      HttpResponse<?> response = lines.open(http, prepareRequest(null, ReadOptions.DEFAULT, List.of()).uri(endpoints.get(route.index).resolve(path)));
      int status = response.statusCode();
      recordHeaders(route, status, response.headers());
      if (status == 200) {
        return new OpenStream(route, lines);
      }
      try (lines) {
        throw recordFailure(route, parseFailure(status, lines.readLine()));
      }
    } catch (IOException error) {
      throw recordFailure(route, makeConnectionFailure(route, error));
    }
  }

  private Feed.Batch receiveBatch(Route route, Feed feed, LineStream lines) throws FailedAttempt, InterruptedException {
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
      throw makeConnectionFailure(route, error);
    }
  }

  private interface Attempt<T> {
    T run(Route route) throws FailedAttempt, InterruptedException;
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

  private Optional<Item> readKey(Route route, byte[] key, ReadOptions readOptions) throws FailedAttempt, InterruptedException {
    try {
      HttpResponse<byte[]> response = sendCall(route, "/v1/kv/" + escapeBytes(key), null, readOptions);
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
    if (transaction.getRemainingWindow().isNegative()) {
      throw makeRefusal("retry_expired", "request_id=" + transaction.document.get("request_id") + " was first sent over "
          + Transaction.DEDUPLICATION_WINDOW.toSeconds() + " s ago, so another attempt could apply it twice", isRetryable);
    }
  }

  /** Returns the failure of an attempt that has sent nothing. */
  private static FailedAttempt makeRefusal(String code, String message, boolean isRetryable) {
    JsonObject details = makeErrorDocument(code, message);
    details.addProperty("outcome", "not-applied");
    return new FailedAttempt(details, isRetryable);
  }

  private void assignRecoveryToken(Route route, Transaction transaction) throws FailedAttempt, InterruptedException {
    if (tracker.getCluster().recoveryToken() == 0) { // Any get returns it, and the certificate covers this key.
      readKey(route, transaction.writtenKey, ReadOptions.DEFAULT);
    }
    ClusterTracker.Cluster current = tracker.getCluster();
    boolean isFirstToken = transaction.recoveryToken == 0;
    if (!transaction.bindToCluster(current.id(), current.recoveryToken())) {
      throw makeRefusal("cluster_changed", "request_id=" + transaction.document.get("request_id") + " was sent to cluster_id=" + transaction.clusterId
          + ", and the endpoints now serve cluster_id=" + current.id(), false);
    }
    boolean isLate = System.nanoTime() - route.startNanos > MAX_TOKEN_DELAY.toNanos();
    if (isFirstToken && isLate && current.recoveryToken() >= MIN_TOKEN_AFTER_PROMOTION && !transaction.hasGeneratedId) {
      FailedAttempt refusal = makeRefusal("recovery_token_changed", "recovery_token=" + current.recoveryToken() + " arrived over " + MAX_TOKEN_DELAY.toSeconds()
          + " s after the start of the commit, so it may follow a promotion; commit again, unless another call with request_id="
          + transaction.document.get("request_id") + " was rejected", false);
      refusal.details.addProperty("recovery_token", current.recoveryToken());
      throw refusal;
    }
  }

  /** Finishes each transaction whose key is refused or whose window has ended. A retry takes the keys in a random order, because a shard may be unavailable. */
  private void assignBatchTokens(Route route, Map<Integer, Operation> pending, BatchResult[] results) throws FailedAttempt, InterruptedException {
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
        assignRecoveryToken(route, transaction);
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

  private WriteResult sendTransaction(Route route, Transaction transaction) throws FailedAttempt, InterruptedException {
    checkWindow(transaction, false);
    assignRecoveryToken(route, transaction);
    try {
      String body = transaction.startAttempt().toString();
      return recordSuccess(route, transaction, parseDocument(sendCall(route, "/v1/txn", body, ReadOptions.DEFAULT, List.of(transaction))));
    } catch (FailedAttempt failure) {
      failure.isRetryable |= transaction.recordFailure(route.clusterId, failure.details);
      throw failure;
    }
  }

  private WriteResult recordSuccess(Route route, Transaction transaction, JsonObject result) {
    transaction.requiresToken = true; // A repetition after a recovery must not execute it again.
    recordResponse(route, result);
    return new WriteResult(getLong(result, "version"), getLong(result, "state_id"), result.get("mode").getAsString(),
        result.get("both_sites").getAsBoolean(), getLong(result, "recovery_token"), convertList(result, "counters", JsonElement::getAsLong),
        convertList(result, "parts", part -> new Part(getLong(part.getAsJsonObject(), "shard"), getLong(part.getAsJsonObject(), "version"))));
  }

  /** Removes each finished operation from pending, and throws a FailedAttempt unless that leaves none. */
  private Void sendBatch(Route route, Map<Integer, Operation> pending, BatchResult[] results, ReadOptions readOptions) throws FailedAttempt, InterruptedException {
    assignBatchTokens(route, pending, results);
    if (pending.isEmpty()) {
      return null;
    }
    FailedAttempt callFailure = null;
    Iterator<JsonElement> documents = null;
    try {
      documents = parseDocument(sendCall(route, "/v1/batch", startBatchAttempt(pending.values()), readOptions, pending.values()))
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
        results[entry.getKey()] = convertBatchResult(route, transaction, documents.next().getAsJsonObject());
      } catch (FailedAttempt failure) {
        failure.isRetryable |= transaction != null && transaction.recordFailure(route.clusterId, failure.details);
        results[entry.getKey()] = makeErrorResult(failure.details, transaction);
        if (failure.isRetryable) {
          retryCause = failure;
          continue;
        }
      }
      pending.remove(entry.getKey());
    }
    if (retryCause != null) {
      throw callFailure == null && RETRYABLE_CODES.contains(retryCause.code) ? recordFailure(route, retryCause) : retryCause;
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
  private BatchResult convertBatchResult(Route route, Transaction transaction, JsonObject document) throws FailedAttempt {
    if (document.has("write")) {
      return new BatchResult(null, recordSuccess(route, transaction, document.getAsJsonObject("write")), null);
    }
    if (document.has("item")) {
      return new BatchResult(decodeItem(document.get("item")), null, null);
    }
    JsonObject details = document.getAsJsonObject("error");
    recordResponse(route, details);
    String code = details.get("code").getAsString();
    if (code.equals("not_found")) {
      return new BatchResult(null, null, null);
    }
    throw new FailedAttempt(details, RETRYABLE_CODES.contains(code));
  }

  /** Takes a null transaction for a read. */
  private <T> T runWithRetries(Attempt<T> attempt, Transaction transaction) {
    Route route = new Route();
    try {
      for (long delayMillis = 20; ; delayMillis = Math.min(2 * delayMillis, 1000)) {
        try {
          T result = attempt.run(route);
          selector.recordSuccess(route);
          return result;
        } catch (FailedAttempt failure) {
          if (!failure.isRetryable || System.nanoTime() - route.startNanos >= options.retryTimeout.toNanos()) {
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
      if (transaction.hadUnknownAttempt) {
        details.remove("call_not_applied"); // It covers only the last attempt.
      }
      return new TwinkvException.OutcomeUnknown(details);
    }
    // A transaction that has taken a new recovery token has no result yet.
    boolean isRejected = Transaction.REJECTION_CODES.contains(details.get("code").getAsString()) && transaction != null && transaction.requiresToken;
    return isRejected ? new TwinkvException.Rejected(details) : new TwinkvException(details, "not-applied");
  }

  private HttpResponse<byte[]> sendCall(Route route, String path, String body, ReadOptions readOptions) throws FailedAttempt, InterruptedException {
    return sendCall(route, path, body, readOptions, List.of());
  }

  /** Sends one POST with body, or one GET without. */
  private HttpResponse<byte[]> sendCall(Route route, String path, String body, ReadOptions readOptions, Collection<? extends Operation> operations)
      throws FailedAttempt, InterruptedException {
    List<Transaction> transactions = operations.stream().filter(Transaction.class::isInstance).map(Transaction.class::cast).toList();
    HttpRequest.Builder request = prepareRequest(body, readOptions, transactions);
    long remainingNanos = options.retryTimeout.toNanos() - (System.nanoTime() - route.startNanos);
    if (!connectionLimit.tryAcquire(Math.max(remainingNanos, options.callTimeout.toNanos()), TimeUnit.NANOSECONDS)) {
      throw makeRefusal("overloaded", "all " + MAX_CONNECTION_COUNT + " connections of the client were busy for retryTimeout=" + options.retryTimeout, false);
    }
    try {
      selector.startCall(route); // It follows that wait, because the calls that held a connection may have left their endpoint.
      long timeoutNanos = options.callTimeout.toNanos();
      for (Transaction transaction : transactions) { // The next attempt fails only the expired transactions of a batch.
        checkWindow(transaction, true);
        timeoutNanos = Math.min(timeoutNanos, transaction.getRemainingWindow().toNanos()); // A slow handshake precedes the request.
      }
      return checkResponse(route, exchangeMessages(request.uri(endpoints.get(route.index).resolve(path)).build(), timeoutNanos));
    } catch (ExecutionException | TimeoutException error) {
      throw recordFailure(route, makeConnectionFailure(route, error));
    } finally {
      connectionLimit.release();
    }
  }

  private HttpRequest.Builder prepareRequest(String body, ReadOptions readOptions, List<Transaction> transactions) throws FailedAttempt {
    HttpRequest.Builder request = HttpRequest.newBuilder();
    if (body != null) {
      HttpRequest.BodyPublisher content = HttpRequest.BodyPublishers.ofString(body);
      if (content.contentLength() > MAX_DOCUMENT_SIZE) {
        throw makeRefusal("limit_exceeded", "document size=" + content.contentLength() + ", expected at most " + MAX_DOCUMENT_SIZE, false);
      }
      request.POST(content);
    }
    if (readOptions.requireBothSites) {
      request.header("Twinkv-Require-Both-Sites", "true");
    }
    if (readOptions.snapshot != null) {
      request.header("Twinkv-Snapshot", readOptions.snapshot);
    }
    String clusterIds = transactions.stream().map(each -> each.clusterId).filter(id -> !id.isEmpty()).distinct().collect(Collectors.joining(","));
    clusterIds = clusterIds.isEmpty() ? tracker.getCluster().id() : clusterIds;
    return clusterIds.isEmpty() ? request : request.header("If-Twinkv-Cluster-Id", clusterIds);
  }

  private void recordHeaders(Route route, int status, HttpHeaders headers) {
    route.clusterId = headers.firstValue("Twinkv-Cluster-Id").orElse("");
    tracker.recordClusterId(route, RETRYABLE_STATUSES.contains(status));
    tracker.recordResponse(route, headers.firstValueAsLong("Twinkv-Recovery-Token").orElse(0), 0);
  }

  private HttpResponse<byte[]> checkResponse(Route route, HttpResponse<byte[]> response) throws FailedAttempt {
    recordHeaders(route, response.statusCode(), response.headers());
    if (response.statusCode() == 200) {
      return response;
    }
    FailedAttempt failure = parseFailure(response.statusCode(), new String(response.body(), UTF_8));
    recordResponse(route, failure.details);
    throw recordFailure(route, failure);
  }

  /** After a retryable failure, route continues at another endpoint. */
  private FailedAttempt recordFailure(Route route, FailedAttempt failure) {
    if (failure.isRetryable) {
      selector.recordFailure(route, failure.code);
    }
    return failure;
  }

  private FailedAttempt makeConnectionFailure(Route route, Exception error) {
    String message = endpoints.get(route.index) + ": " + error;
    if (!isUntrustedServer(error)) {
      return new FailedAttempt(makeErrorDocument("connection_failed", message), true);
    }
    route.untrustedIndexes.set(route.index);
    return makeRefusal("connection_failed", message, route.untrustedIndexes.cardinality() < endpoints.size());
  }

  private static boolean isUntrustedServer(Throwable error) {
    return error != null && (error instanceof CertificateException || isUntrustedServer(error.getCause()));
  }

  private CompletableFuture<Boolean> probeEndpoint(int index) {
    CompletableFuture<HttpResponse<Void>> response =
        http.sendAsync(HttpRequest.newBuilder(endpoints.get(index).resolve("/readyz")).build(), HttpResponse.BodyHandlers.discarding());
    return response.thenApply(result -> result.statusCode() == 200).orTimeout(EndpointSelector.PROBE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((isReady, error) -> response.cancel(true));
  }

  private HttpResponse<byte[]> exchangeMessages(HttpRequest request, long timeoutNanos) throws ExecutionException, TimeoutException, InterruptedException {
    // The timeout of an HttpRequest would not cover the response's body.
    CompletableFuture<HttpResponse<byte[]>> response = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } finally {
      response.cancel(true);
    }
  }

  private void recordResponse(Route route, JsonObject document) {
    tracker.recordResponse(route, getLong(document, "recovery_token"), getLong(document, "state_id"));
  }

  private static FailedAttempt parseFailure(int status, String body) {
    JsonObject details = parseError(status, body);
    return new FailedAttempt(details, RETRYABLE_STATUSES.contains(status) || RETRYABLE_CODES.contains(details.get("code").getAsString()));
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
