import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.puvela.twinkv.client.Client;
import com.github.puvela.twinkv.client.Client.BatchResult;
import com.github.puvela.twinkv.client.Client.ReadOptions;
import com.github.puvela.twinkv.client.Feed;
import com.github.puvela.twinkv.client.Operation;
import com.github.puvela.twinkv.client.Transaction;
import com.github.puvela.twinkv.client.TwinkvException;
import java.io.File;
import java.io.FileInputStream;
import java.io.InputStream;
import java.net.URI;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The Java side of test_cluster.py, with the same arguments. */
public final class ClusterTest {
  private static Client connectClient(String url, String certificateDirectory, boolean trustsCluster) throws Exception {
    char[] password = "ledger".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(new File(certificateDirectory, "ledger.p12"), password), password);
    KeyStore authorities = KeyStore.getInstance("PKCS12");
    authorities.load(null, null);
    try (InputStream input = new FileInputStream(new File(certificateDirectory, "ca.crt"))) {
      authorities.setCertificateEntry("twinkv", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trustsCluster ? authorities : null);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return new Client(List.of(URI.create(url)), new Client.Options(context, Duration.ofMinutes(1), Duration.ofSeconds(15), details -> {
      assert trustsCluster : "retried after " + details;
    }));
  }

  private static byte[] makeKey(int index) {
    return String.format("ledger/java/%04d", index).getBytes(UTF_8);
  }

  private static void checkBatchesAndSnapshots(Client client) {
    int keyCount = 1500;
    List<BatchResult> results = client.runBatch(IntStream.range(0, keyCount).mapToObj(index -> new Transaction().add(makeKey(index), 5)).toList(), ReadOptions.DEFAULT);
    assert results.size() == keyCount && results.stream().allMatch(result -> result.write().counters().equals(List.of(5L))) : results;
    ReadOptions snapshot = new ReadOptions(false, client.createSnapshot());
    results = client.runBatch(List.of(new Transaction().delete(makeKey(0)), new Transaction().add(makeKey(1), -6, 0, Long.MAX_VALUE),
        new Operation.Get(makeKey(2)), new Operation.Get(makeKey(keyCount))), ReadOptions.DEFAULT);
    assert results.get(0).write().bothSites() && results.get(1).error() instanceof TwinkvException.Rejected : results;
    assert results.get(2).item().value()[0] == '5' && results.get(3).equals(new BatchResult(null, null, null)) : results;
    assert client.get(makeKey(0)).isEmpty() && client.get(makeKey(0), snapshot).isPresent();
    assert client.runBatch(List.of(new Operation.Get(makeKey(0))), snapshot).get(0).item() != null;
    List<Client.Item> items = new ArrayList<>();
    client.scan("ledger/java/".getBytes(UTF_8), null, null, snapshot, items::add);
    assert items.size() == keyCount : items.size();
  }

  private static void checkScanBetweenLongestKeys(Client client) {
    String prefix = "ledger/long/java/x" + "\u00e9".repeat(2037);
    List<byte[]> keys = IntStream.range(0, 400).mapToObj(index -> String.format("%s%04d", prefix, index).getBytes(UTF_8)).toList();
    client.runBatch(keys.stream().map(key -> new Transaction().put(key, new byte[1000])).toList(), ReadOptions.DEFAULT);
    List<Client.Item> items = new ArrayList<>();
    client.scan(prefix.getBytes(UTF_8), keys.get(0), keys.get(399), ReadOptions.DEFAULT, items::add);
    assert keys.get(0).length == 4096 && items.size() == 399 : items.size();
    byte[] dottedKey = "ledger/../. +%&-_~".getBytes(UTF_8);
    client.put(dottedKey, dottedKey);
    assert client.get(dottedKey).isPresent();
  }

  private static void checkFeed(Client client) {
    String start = client.createSnapshot();
    byte[] key = makeKey(9999), value = {(byte) 0xff};
    client.put(key, value);
    client.delete(key);
    List<Feed.Change> changes = new ArrayList<>();
    client.readFeed(new Feed.Options(key, null, start, client.createSnapshot(), false), batch -> {
      changes.addAll(batch.changes());
      return true;
    });
    assert changes.size() == 2 && changes.get(0).writes().get(0).value()[0] == value[0] && changes.get(1).writes().get(0).value() == null : changes;
    List<Feed.Batch> batches = new ArrayList<>();
    client.readFeed(new Feed.Options(key, null, null, null, false), batch -> !batches.add(batch));
    client.readFeed(new Feed.Options(key, batches.get(0).cursor(), null, null, false), batch -> !batches.add(batch));
    assert batches.size() == 2 && batches.stream().allMatch(batch -> batch.changes().isEmpty()) : batches;
  }

  private static void checkRefusals(Client client, Client distrustful) {
    byte[] key = "ledger/refused".getBytes(UTF_8);
    List<BatchResult> results = client.runBatch(List.of(new Transaction().put(key, key), new Operation.Get("foreign".getBytes(UTF_8))), ReadOptions.DEFAULT);
    assert results.stream().allMatch(result -> result.error().getCode().equals("forbidden")) && client.get(key).isEmpty() : results;
    try {
      distrustful.get(key);
      throw new AssertionError("the client accepted an unknown authority");
    } catch (TwinkvException error) {
      assert error.getCode().equals("connection_failed") : error;
    }
  }

  public static void main(String[] arguments) throws Exception {
    Client client = connectClient(arguments[0], arguments[1], true);
    checkBatchesAndSnapshots(client);
    Client.WriteResult transfer = client.commit(new Transaction().add(makeKey(1), -1).add(makeKey(2), 1));
    assert transfer.version() == 0 && transfer.counters().isEmpty() && transfer.parts().get(0).version() > 0 : transfer;
    checkScanBetweenLongestKeys(client);
    checkFeed(client);
    checkRefusals(client, connectClient(arguments[0], arguments[1], false));
  }
}
