package com.github.puvela.twinkv.client;

import com.github.puvela.twinkv.client.EndpointSelector.Route;
import java.util.HashMap;
import java.util.Map;

/** Knows the client's cluster, and what its responses have had. A server of an earlier release sends an empty cluster ID. */
final class ClusterTracker {
  record Cluster(String id, long recoveryToken) {}

  private final EndpointSelector selector;
  private final Map<String, Long> highestStateIds = new HashMap<>();
  private volatile Cluster cluster = new Cluster("", 0);

  ClusterTracker(EndpointSelector selector) {
    this.selector = selector;
  }

  Cluster getCluster() {
    return cluster;
  }

  synchronized long getHighestStateId() {
    return highestStateIds.getOrDefault(cluster.id, 0L);
  }

  /** Adopts the first route.clusterId, and later only one that has replaced it. */
  synchronized void recordClusterId(Route route, boolean hasRetryableStatus) {
    if (!route.clusterId.isEmpty() && !route.clusterId.equals(cluster.id)) {
      if (cluster.id.isEmpty()) { // An upgrade adds the header.
        highestStateIds.put(route.clusterId, getHighestStateId());
      } else if (!selector.recordMismatch(route)) {
        return;
      }
      cluster = new Cluster(route.clusterId, 0);
    }
    if (!route.clusterId.isEmpty() || !hasRetryableStatus) {
      selector.recordMatch();
    }
  }

  /** Takes 0 for a value that the response lacks. */
  synchronized void recordResponse(Route route, long recoveryToken, long stateId) {
    String id = route.clusterId.isEmpty() ? cluster.id : route.clusterId;
    if (id.equals(cluster.id) && recoveryToken != 0) {
      cluster = new Cluster(id, recoveryToken);
    }
    highestStateIds.merge(id, stateId, Math::max);
  }
}
