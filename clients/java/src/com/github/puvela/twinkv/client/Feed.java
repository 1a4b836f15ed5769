package com.github.puvela.twinkv.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;

/** The types of {@link Client#readFeed}. An instance groups the lines of a feed into batches. */
public final class Feed {
  /**
   * Any object may be null. The feed starts at cursor, at snapshot, or else now.
   *
   * @param prefix omits the writes of other keys
   * @param until is the snapshot of the last batch
   * @param includeSingleSite also delivers changes that a promotion can drop, and then a rollback
   */
  public record Options(byte[] prefix, String cursor, String snapshot, String until, boolean includeSingleSite) {}

  /** A delete has neither value nor add. One with only add is a delta: a later change of the batch has the counter's value. */
  public record Write(byte[] key, byte[] value, Long add, long version, String expiresAt) {}

  /** The effect of one transaction. requestId can be null, and stateId is 0 without includeSingleSite. */
  public record Change(String id, String cause, boolean isPartial, byte[] requestId, long stateId, List<Write> writes) {}

  /**
   * The changes that lead from the previous cursor to the state of snapshot. Store cursor atomically with their effects.
   *
   * @param resetPrefix is null unless a restore or a revert has changed keys with it, which must be read again from snapshot
   * @param isRollback means that snapshot is that of an earlier batch, and that all later ones must be discarded
   */
  public record Batch(List<Change> changes, String cursor, String snapshot, String time, byte[] resetPrefix, boolean isRollback) {}

  private final Options options;
  private String lastCursor;
  private List<Change> changes;
  private byte[] resetPrefix;

  Feed(Options options) {
    this.options = options;
  }

  /** Returns the request that continues from the last batch, and discards the lines after that. */
  String makePath() {
    startBatch();
    String start = lastCursor != null ? formatParameter("cursor", lastCursor)
        : formatParameter("cursor", options.cursor) + formatParameter("snapshot", options.snapshot);
    return "/v1/feed?include_single_site=" + options.includeSingleSite + start + formatParameter("until", options.until)
        + (options.prefix == null ? "" : "&prefix=" + Client.escapeBytes(options.prefix));
  }

  /** Returns the batch that line ends, or null. */
  Batch addLine(JsonObject line) {
    if (line.has("writes")) {
      changes.add(new Change(line.get("id").getAsString(), line.get("cause").getAsString(), line.has("partial"), decodeOptionalField("request_id", line),
          Client.getLong(line, "state_id"), Client.convertList(line, "writes", Feed::decodeWrite)));
      return null;
    }
    if (line.has("reset")) {
      resetPrefix = Client.decodeField("prefix", line);
      return null;
    }
    boolean isRollback = line.has("rollback");
    lastCursor = line.get(isRollback ? "rollback" : "cursor").getAsString();
    Batch batch = new Batch(isRollback ? List.of() : changes, lastCursor, line.get("snapshot").getAsString(), line.get("time").getAsString(),
        isRollback ? null : resetPrefix, isRollback);
    startBatch();
    return batch;
  }

  private void startBatch() {
    changes = new ArrayList<>();
    resetPrefix = null;
  }

  private static String formatParameter(String name, String value) {
    return value == null ? "" : "&" + name + "=" + Client.escapeBytes(value.getBytes(UTF_8));
  }

  private static Write decodeWrite(JsonElement element) {
    JsonObject write = element.getAsJsonObject();
    return new Write(Client.decodeField("key", write), decodeOptionalField("value", write), write.has("add") ? write.get("add").getAsLong() : null,
        Client.getLong(write, "version"), write.has("expires_at") ? write.get("expires_at").getAsString() : null);
  }

  private static byte[] decodeOptionalField(String name, JsonObject document) {
    return document.has(name) || document.has(name + "_base64") ? Client.decodeField(name, document) : null;
  }
}
