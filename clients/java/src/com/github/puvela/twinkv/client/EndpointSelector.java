package com.github.puvela.twinkv.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * New requests start at the current endpoint, and each continues at the next one by itself. After a slow failure or a sign of a link
 * outage, a probe tests all endpoints concurrently, and those that are ready take precedence.
 */
final class EndpointSelector {
  /** A node answers /readyz within 2 s. */
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration READINESS_LIFETIME = Duration.ofSeconds(5);
  /** Endpoints that fail this slowly cannot be tried one after the other. */
  private static final Duration SLOW_FAILURE = Duration.ofSeconds(1);
  /** An endpoint that answers with one of these codes can serve other requests. */
  private static final Set<String> REQUEST_FAILURE_CODES = Set.of("secondary_unavailable", "writes_held", "overloaded");

  /** The endpoints of one request. */
  static final class Route {
    final long startNanos = System.nanoTime();
    final BitSet untrustedIndexes = new BitSet();
    int index;
    /** That of the response to the last call, if any. */
    String clusterId = "";
    private long callStartNanos;
    private int failedIndex = -1;
  }

  private final IntFunction<CompletableFuture<Boolean>> probe;
  private final long originNanos = System.nanoTime();
  private final long[] readyUntilNanos;
  private final long[] nextProbeNanos;
  private final BitSet probedIndexes = new BitSet();
  /** The endpoints that have failed since the client's cluster last answered, each with the ID of another cluster or "". */
  private final Map<Integer, String> failedEndpoints = new HashMap<>();
  private int currentIndex;
  private boolean hasCurrentFailed;

  EndpointSelector(int endpointCount, IntFunction<CompletableFuture<Boolean>> probe) {
    this.probe = probe;
    readyUntilNanos = new long[endpointCount];
    nextProbeNanos = new long[endpointCount];
  }

  /** Sets route.index. After a failure, it waits for the first running probe that succeeds. */
  synchronized void startCall(Route route) throws InterruptedException {
    long deadline = readClock() + PROBE_TIMEOUT.toNanos();
    while ((hasCurrentFailed || route.failedIndex >= 0) && !probedIndexes.isEmpty() && readClock() < deadline
        && Arrays.stream(readyUntilNanos).noneMatch(time -> time > readClock())) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - readClock());
    }
    if (hasCurrentFailed) {
      currentIndex = findSuccessor(currentIndex);
      hasCurrentFailed = false;
    }
    route.index = route.failedIndex < 0 ? currentIndex : findSuccessor(route.failedIndex);
    route.callStartNanos = readClock();
    route.clusterId = "";
  }

  /** Takes a response of the client's cluster. */
  synchronized void recordMatch() {
    failedEndpoints.clear();
  }

  /** Returns true if route.clusterId has replaced the client's cluster: it has half of the endpoints, and all others have failed. */
  synchronized boolean recordMismatch(Route route) {
    failedEndpoints.put(route.index, route.clusterId);
    int count = readyUntilNanos.length;
    return failedEndpoints.size() == count && 2 * Collections.frequency(failedEndpoints.values(), route.clusterId) >= count;
  }

  synchronized void recordSuccess(Route route) {
    if (route.failedIndex >= 0) {
      currentIndex = route.index;
      hasCurrentFailed = false;
    }
  }

  synchronized void recordFailure(Route route, String code) {
    long now = readClock();
    route.failedIndex = route.index;
    if (route.clusterId.isEmpty()) {
      failedEndpoints.put(route.index, "");
    }
    if (!REQUEST_FAILURE_CODES.contains(code)) {
      readyUntilNanos[route.index] = 0;
      hasCurrentFailed |= route.index == currentIndex;
    }
    if (readyUntilNanos.length == 1 || now - route.callStartNanos < SLOW_FAILURE.toNanos() && !code.equals("secondary_unavailable")) {
      return;
    }
    for (int index = 0; index < nextProbeNanos.length; index++) {
      if (now >= nextProbeNanos[index] && !probedIndexes.get(index)) {
        startProbe(index);
      }
    }
  }

  private void startProbe(int index) {
    probedIndexes.set(index);
    nextProbeNanos[index] = readClock() + PROBE_INTERVAL.toNanos();
    probe.apply(index).whenComplete((isReady, error) -> finishProbe(index, error == null && isReady));
  }

  private synchronized void finishProbe(int index, boolean isReady) {
    readyUntilNanos[index] = isReady ? readClock() + READINESS_LIFETIME.toNanos() : 0;
    probedIndexes.clear(index);
    notifyAll();
  }

  private int findSuccessor(int index) {
    int count = readyUntilNanos.length;
    // recordMismatch needs a result of each endpoint.
    boolean skipsFailed = failedEndpoints.size() < count && failedEndpoints.values().stream().anyMatch(id -> !id.isEmpty());
    List<Integer> successors = IntStream.rangeClosed(1, count).mapToObj(offset -> (index + offset) % count)
        .filter(successor -> !skipsFailed || !failedEndpoints.containsKey(successor)).toList();
    return successors.stream().filter(successor -> readyUntilNanos[successor] > readClock()).findFirst().orElse(successors.get(0));
  }

  private long readClock() {
    return System.nanoTime() - originNanos;
  }
}
