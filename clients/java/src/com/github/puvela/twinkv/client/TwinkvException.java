package com.github.puvela.twinkv.client;

import com.google.gson.JsonObject;

/** A failed request. Unless it is an {@link OutcomeUnknown}, no attempt has changed or will change anything. */
public class TwinkvException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final transient JsonObject details;

  TwinkvException(JsonObject details, String outcome) {
    super("code=" + details.get("code").getAsString() + " outcome=" + outcome + ": " + details.get("message"));
    this.details = details;
    details.addProperty("outcome", outcome);
  }

  public String getCode() {
    return details.get("code").getAsString();
  }

  /** Returns the server's error document, with fields such as failed_condition and current_version. */
  public JsonObject getDetails() {
    return details;
  }

  /** A condition, an addition or the recovery token has failed, and that is final. */
  public static final class Rejected extends TwinkvException {
    private static final long serialVersionUID = 1;

    Rejected(JsonObject details) {
      super(details, "not-applied");
    }
  }

  /**
   * The write may have been applied. Commit the same Transaction again, within 10 minutes of its first attempt.
   * If the details have call_not_applied, the Transaction was rejected, and only an earlier use of its request ID can be applied.
   */
  public static final class OutcomeUnknown extends TwinkvException {
    private static final long serialVersionUID = 1;

    OutcomeUnknown(JsonObject details) {
      super(details, "outcome-unknown");
    }
  }
}
