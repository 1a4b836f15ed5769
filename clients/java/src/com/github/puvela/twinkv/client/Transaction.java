package com.github.puvela.twinkv.client;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.time.Duration;
import java.util.Base64;
import java.util.Set;
import java.util.UUID;

/** Conditions and writes that apply atomically. Its request ID makes it apply once, however often it is committed. */
public final class Transaction implements Operation {
  static final Set<String> REJECTION_CODES = Set.of("condition_failed", "out_of_bounds", "overflow", "not_integer", "recovery_token_changed");
  static final Duration DEDUPLICATION_WINDOW = Duration.ofMinutes(10);

  final JsonObject document = new JsonObject();
  byte[] writtenKey;
  long recoveryToken;
  boolean requiresToken;
  boolean hasUnknownAttempt;
  boolean hadUnknownAttempt;
  /** A commit has returned call_not_applied, so the next one waits for a final answer. */
  private boolean awaitsFinalRejection;
  /** Only this object can have sent a generated request ID. */
  boolean hasGeneratedId;
  /** The cluster that has issued recoveryToken. */
  String clusterId = "";
  /** The start of the first attempt that may have been applied, on both clocks: the monotonic one stops while the machine is suspended. */
  private long windowStartNanos;
  private long windowStartMillis;
  /** The clusterId of that attempt. */
  private String windowClusterId = "";

  public Transaction() {
    this(UUID.randomUUID().toString());
    hasGeneratedId = true;
  }

  public Transaction(String requestId) {
    if (requestId.isEmpty()) {
      throw new IllegalArgumentException("requestId is empty");
    }
    document.addProperty("request_id", requestId);
    document.add("conditions", new JsonArray());
    document.add("writes", new JsonArray());
  }

  public Transaction requireBothSites() {
    document.addProperty("require_both_sites", true);
    return this;
  }

  /** Rejects the transaction after any recovery since the response that had token. */
  public Transaction requireRecoveryToken(long token) {
    recoveryToken = token;
    requiresToken = token != 0;
    return this;
  }

  public Transaction requireVersion(byte[] key, long version) {
    appendElement("conditions", key).addProperty("version", version);
    return this;
  }

  public Transaction requireAbsent(byte[] key) {
    appendElement("conditions", key).addProperty("absent", true);
    return this;
  }

  public Transaction put(byte[] key, byte[] value) {
    return put(key, value, null);
  }

  /** Puts a key that expires after ttl, unless that is null. */
  public Transaction put(byte[] key, byte[] value, Duration ttl) {
    JsonObject write = appendWrite(key);
    write.addProperty("value_base64", Base64.getEncoder().encodeToString(value));
    if (ttl != null) {
      write.addProperty("ttl", ttl.toMillis() + "ms");
    }
    return this;
  }

  public Transaction delete(byte[] key) {
    appendWrite(key).addProperty("delete", true);
    return this;
  }

  public Transaction add(byte[] key, long delta) {
    return add(key, delta, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Adds delta to a counter. The transaction is rejected unless the sum is within the inclusive bounds. */
  public Transaction add(byte[] key, long delta, long minimum, long maximum) {
    JsonObject write = appendWrite(key);
    write.addProperty("add", delta);
    write.addProperty("min", minimum);
    write.addProperty("max", maximum);
    return this;
  }

  private JsonObject appendWrite(byte[] key) {
    writtenKey = key.clone();
    return appendElement("writes", key);
  }

  private JsonObject appendElement(String listName, byte[] key) {
    JsonObject element = encodeKey(key);
    document.getAsJsonArray(listName).add(element);
    return element;
  }

  static JsonObject encodeKey(byte[] key) {
    JsonObject element = new JsonObject();
    element.addProperty("key_base64", Base64.getEncoder().encodeToString(key));
    return element;
  }

  void checkWrites() {
    if (writtenKey == null) {
      throw new IllegalArgumentException("the transaction has no write");
    }
  }

  /** Returns the time for which the cluster still recognizes a repetition. */
  Duration getRemainingWindow() {
    long elapsedNanos = Math.max(System.nanoTime() - windowStartNanos, (System.currentTimeMillis() - windowStartMillis) * 1_000_000);
    return DEDUPLICATION_WINDOW.minusNanos(hasUnknownAttempt ? elapsedNanos : 0);
  }

  /** Returns false if another cluster has, or may have, decided on the transaction. */
  boolean bindToCluster(String currentId, long currentToken) {
    if (!currentId.equals(clusterId) && !hasUnknownAttempt && !requiresToken) {
      recoveryToken = 0;
    } else if (!currentId.equals(clusterId) && !clusterId.isEmpty()) {
      return false;
    }
    clusterId = currentId;
    recoveryToken = recoveryToken == 0 ? currentToken : recoveryToken;
    return true;
  }

  /** Returns the document to send. */
  JsonObject startAttempt() {
    if (!hasUnknownAttempt) {
      windowStartNanos = System.nanoTime();
      windowStartMillis = System.currentTimeMillis();
      windowClusterId = clusterId;
    }
    hadUnknownAttempt = hasUnknownAttempt;
    hasUnknownAttempt = true;
    document.addProperty("if_recovery_token", recoveryToken);
    return document;
  }

  /** Returns true for a rejection that a further attempt must confirm or can overcome. */
  boolean recordFailure(String responseClusterId, JsonObject details) {
    String code = details.get("code").getAsString();
    if (getFlag(details, "relies_on_token") && !code.equals("recovery_token_changed") && !hasGeneratedId && !requiresToken) {
      // This client has added the token, which an earlier call of another interface may have lacked.
      details.addProperty("outcome", "outcome-unknown");
      details.addProperty("call_not_applied", true);
      hadUnknownAttempt &= awaitsFinalRejection; // Each attempt of this object had a token, so the rejection covers it.
    }
    boolean isRejection = REJECTION_CODES.contains(code);
    boolean isUnknown = !details.get("outcome").getAsString().equals("not-applied");
    if (code.equals("recovery_token_changed") && hadUnknownAttempt && !responseClusterId.isEmpty() && !responseClusterId.equals(windowClusterId)) {
      return false; // A server of an earlier release has had an attempt, and may have belonged to another cluster.
    }
    // No attempt of this object can be applied. With a request ID from the caller, an earlier call of another one can.
    boolean isDecided = !isUnknown || getFlag(details, "call_not_applied") && !hadUnknownAttempt;
    isUnknown = !isDecided || isUnknown && !hasGeneratedId;
    awaitsFinalRejection |= isDecided && isUnknown;
    // Only a final rejection also covers the earlier attempts.
    hasUnknownAttempt = isUnknown || hadUnknownAttempt && !isRejection;
    if (code.equals("recovery_token_changed") && !requiresToken && (hasGeneratedId || !isUnknown)) {
      recoveryToken = details.get("recovery_token").getAsLong();
      return hasGeneratedId; // Otherwise the recovery may have dropped the final rejection of another call, of which only the caller knows.
    }
    requiresToken |= isRejection && !isUnknown; // A repetition after a recovery must not revive it.
    return isRejection && !isDecided;
  }

  private static boolean getFlag(JsonObject details, String name) {
    return details.has(name) && details.get(name).getAsBoolean();
  }
}
