import com.github.puvela.twinkv.client.Client;
import com.github.puvela.twinkv.client.Transaction;
import com.github.puvela.twinkv.client.TwinkvException;
import java.lang.reflect.Field;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Commits one transaction repeatedly, and prints each result. Usage: Driver URL RETRY_TIMEOUT REQUIRED_TOKEN COMMIT_COUNT IS_BATCH PAUSE_SECONDS IS_SUSPENSION REQUEST_ID */
public final class Driver {
  private static void commitInBatch(Client client, Transaction transaction) {
    TwinkvException error = client.runBatch(List.of(new Transaction("first").delete(new byte[] {2}), transaction), Client.ReadOptions.DEFAULT).get(1).error();
    if (error != null) {
      throw error;
    }
  }

  /** A suspension advances only the wall clock, and any other pause only the monotonic one. */
  private static void simulatePause(Transaction transaction, Duration pause, boolean isSuspension) throws ReflectiveOperationException {
    Field windowStart = Transaction.class.getDeclaredField(isSuspension ? "windowStartMillis" : "windowStartNanos");
    windowStart.setAccessible(true);
    windowStart.setLong(transaction, windowStart.getLong(transaction) - (isSuspension ? pause.toMillis() : pause.toNanos()));
  }

  public static void main(String[] arguments) throws ReflectiveOperationException {
    Client client = new Client(List.of(URI.create(arguments[0])),
        new Client.Options(null, Duration.ofSeconds(Long.parseLong(arguments[1])), Duration.ofMinutes(1), details -> {}));
    Transaction transaction = arguments[7].isEmpty() ? new Transaction() : new Transaction(arguments[7]);
    transaction.requireRecoveryToken(Long.parseLong(arguments[2])).add(new byte[] {1}, 1);
    for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
      try {
        if (Boolean.parseBoolean(arguments[4])) {
          commitInBatch(client, transaction);
        } else {
          client.commit(transaction);
        }
        System.out.println("ok");
      } catch (TwinkvException.OutcomeUnknown error) {
        System.out.println(error.getDetails().has("call_not_applied") ? "call-not-applied" : "unknown");
      } catch (TwinkvException error) {
        System.out.println(error instanceof TwinkvException.Rejected ? "rejected" : "not-applied");
      }
      simulatePause(transaction, Duration.ofSeconds(Long.parseLong(arguments[5])), Boolean.parseBoolean(arguments[6]));
    }
  }
}
