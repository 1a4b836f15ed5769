import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.puvela.twinkv.client.Certificates;
import com.github.puvela.twinkv.client.Client;
import com.github.puvela.twinkv.client.Transaction;
import com.github.puvela.twinkv.client.TwinkvException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;

/** Runs the Java client with the protocol of drivers.py. */
public final class CommandDriver {
  private static Transaction makeTransaction(String verb, String key) {
    Transaction transaction = new Transaction().add(key.getBytes(UTF_8), 1);
    for (int index = 0; verb.equals("put-oversized") && index < 20; index++) {
      transaction.put((key + index).getBytes(UTF_8), new byte[1_000_000]);
    }
    return verb.equals("add-in-both-sites") ? transaction.requireBothSites() : transaction;
  }

  public static void main(String[] arguments) throws Exception {
    SSLContext context = arguments[0].isEmpty() ? null
        : Certificates.loadContext(Path.of(arguments[0], "ca.crt"), Path.of(arguments[0], "ledger.p12"), "ledger".toCharArray());
    AtomicInteger retryCount = new AtomicInteger();
    Client client = new Client(Arrays.stream(arguments).skip(2).map(URI::create).toList(),
        new Client.Options(context, Duration.ofSeconds(Long.parseLong(arguments[1])), Duration.ofSeconds(15), details -> retryCount.incrementAndGet()));
    Transaction transaction = null;
    for (Scanner words = new Scanner(System.in); words.hasNext(); ) {
      String verb = words.next();
      String key = words.next();
      transaction = verb.equals("repeat") ? transaction : makeTransaction(verb, key);
      String result = "ok applied";
      try {
        if (verb.equals("get")) {
          client.get(key.getBytes(UTF_8));
          result = "ok " + client.getHighestStateId();
        } else {
          client.commit(transaction);
        }
      } catch (TwinkvException error) {
        result = error.getCode() + " " + error.getDetails().get("outcome").getAsString();
      }
      System.out.println(result + " " + retryCount.getAndSet(0));
    }
  }
}
