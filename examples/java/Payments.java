import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.puvela.twinkv.client.Client;
import com.github.puvela.twinkv.client.Transaction;
import com.github.puvela.twinkv.client.TwinkvException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** Pays from one account to several others until stdin ends, and then checks that each has applied once. Usage: Payments URL... */
public final class Payments {
  private static final int WRITER_COUNT = 4;
  private static final long AMOUNT = 25;
  private static final byte[] PAYER = (UUID.randomUUID() + "/position").getBytes(UTF_8);
  private static volatile boolean isStopped;

  private static String describeRecord(byte[] key, byte[] value) {
    return new String(key, UTF_8) + " " + HexFormat.of().formatHex(value);
  }

  /** Returns the acknowledged records in key order, and prints each new state ID. */
  private static List<String> recordPayments(Client client, String account) {
    List<String> records = new ArrayList<>();
    long highestStateId = 0;
    while (!isStopped) {
      byte[] key = String.format("%s/payment/%09d", account, records.size()).getBytes(UTF_8);
      byte[] value = new byte[16];
      ThreadLocalRandom.current().nextBytes(value);
      Client.WriteResult result = client.commit(
          new Transaction().requireAbsent(key).put(key, value).add(PAYER, -AMOUNT).add((account + "/total").getBytes(UTF_8), AMOUNT));
      records.add(describeRecord(key, value));
      if (result.stateId() > highestStateId) {
        highestStateId = result.stateId();
        System.err.println("acknowledged in state_id=" + result.stateId() + " mode=" + result.mode() + " recovery_token=" + result.recoveryToken());
      }
    }
    return records;
  }

  private static void verifyAccount(Client client, String account, List<String> records) {
    byte[] totalKey = (account + "/total").getBytes(UTF_8);
    List<String> stored = new ArrayList<>();
    client.scan(account.getBytes(UTF_8), null, totalKey, Client.ReadOptions.DEFAULT, item -> stored.add(describeRecord(item.key(), item.value())));
    assert stored.equals(records) : "the stored records differ from the acknowledged ones";
    long total = Long.parseLong(new String(client.get(totalKey).orElseThrow().value(), UTF_8));
    assert total == AMOUNT * records.size() : "total=" + total + ", expected " + AMOUNT * records.size();
    try {
      client.commit(new Transaction().add(totalKey, -total - 1, 0, Long.MAX_VALUE));
      throw new AssertionError("an overdraft succeeded");
    } catch (TwinkvException.Rejected rejection) {
      assert rejection.getCode().equals("out_of_bounds") : rejection;
    }
  }

  public static void main(String[] arguments) throws Exception {
    Client client = new Client(Arrays.stream(arguments).map(URI::create).toList(), new Client.Options(
        null, Duration.ofMinutes(2), Client.Options.DEFAULT.callTimeout(), details -> System.err.println("retrying after code=" + details.get("code").getAsString())));
    ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT);
    List<Future<Integer>> writers = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      String account = "{" + UUID.randomUUID() + "}";
      writers.add(executor.submit(() -> {
        List<String> records = recordPayments(client, account);
        verifyAccount(client, account, records);
        return records.size();
      }));
    }
    executor.shutdown();
    System.in.readAllBytes();
    isStopped = true;
    int paymentCount = 0;
    for (Future<Integer> writer : writers) {
      paymentCount += writer.get();
    }
    long position = Long.parseLong(new String(client.get(PAYER).orElseThrow().value(), UTF_8));
    assert position == -AMOUNT * paymentCount : "position=" + position + ", expected " + -AMOUNT * paymentCount;
    System.out.println("verified payment_count=" + paymentCount);
  }
}
