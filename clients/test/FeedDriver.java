import com.github.puvela.twinkv.client.Client;
import com.github.puvela.twinkv.client.Feed;
import com.github.puvela.twinkv.client.TwinkvException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The Java side of test_feed.py. It prints one word for each batch of the feed from a snapshot, and the code of the final error.
 * Usage: FeedDriver URL SNAPSHOT
 */
public final class FeedDriver {
  public static void main(String[] arguments) {
    Client client = new Client(List.of(URI.create(arguments[0])), new Client.Options(null, Duration.ofMinutes(1), Duration.ofSeconds(3), details -> {}));
    try {
      client.readFeed(new Feed.Options(null, null, arguments[1].isEmpty() ? null : arguments[1], null, true), batch -> {
        System.out.println(batch.changes().stream().map(Feed.Change::id).collect(Collectors.joining("+"))
            + (batch.resetPrefix() == null ? "" : "reset") + (batch.isRollback() ? "rollback" : "") + "@" + batch.cursor());
        return true;
      });
    } catch (TwinkvException error) {
      System.out.println(error.getCode());
    }
  }
}
