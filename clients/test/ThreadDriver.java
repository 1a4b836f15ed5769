import com.github.puvela.twinkv.client.Client;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Sends one get from each thread through one client. Usage: ThreadDriver THREAD_COUNT URL... */
public final class ThreadDriver {
  public static void main(String[] arguments) throws Exception {
    int threadCount = Integer.parseInt(arguments[0]);
    Client client = new Client(Arrays.stream(arguments).skip(1).map(URI::create).toList(),
        new Client.Options(null, Duration.ofMinutes(2), Duration.ofMinutes(1), details -> {}));
    Callable<Object> getKey = () -> client.get(new byte[] {1});
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try {
      for (Future<Object> result : threads.invokeAll(Collections.nCopies(threadCount, getKey))) {
        result.get();
      }
    } finally {
      threads.shutdown();
    }
  }
}
