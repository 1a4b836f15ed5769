import com.github.puvela.twinkv.v1.GetRequest;
import com.github.puvela.twinkv.v1.GetResponse;
import com.github.puvela.twinkv.v1.KVGrpc;
import com.github.puvela.twinkv.v1.PutRequest;
import com.github.puvela.twinkv.v1.WriteResponse;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Records payments through a twinkv proxy until stdin ends, and then reads every acknowledged one back. */
public final class Payments {
  private static final int WRITER_COUNT = 4;
  // The proxy answers within max_write_stall, 10 s by default. This timeout only detects a proxy that hangs.
  private static final long CALL_TIMEOUT_SECONDS = 15;
  private static final long RETRY_TIMEOUT_SECONDS = 120;
  private static final long RETRY_DELAY_MILLISECONDS = 100;
  private static final Set<Status.Code> RETRYABLE_CODES =
      Set.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED, Status.Code.RESOURCE_EXHAUSTED);

  /** An acknowledged write. */
  private record Payment(PutRequest request, WriteResponse response) {}

  private final KVGrpc.KVBlockingStub stub;
  private volatile boolean isStopping;

  private Payments(ManagedChannel channel) {
    stub = KVGrpc.newBlockingStub(channel);
  }

  private static Optional<String> findTrailer(StatusRuntimeException error, String name) {
    Metadata.Key<String> key = Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
    return Optional.ofNullable(error.getTrailers()).map(trailers -> trailers.get(key));
  }

  /**
   * Repeats request. Its request ID makes it apply once, even after an unknown outcome. Its recovery token keeps a
   * delayed call from being executed after a promotion that has dropped a rejection.
   */
  private WriteResponse putWithRetries(PutRequest request) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(RETRY_TIMEOUT_SECONDS);
    while (true) {
      try {
        return stub.withDeadlineAfter(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS).put(request);
      } catch (StatusRuntimeException error) {
        if (findTrailer(error, "twinkv-code").equals(Optional.of("recovery_token_changed"))) {
          // No call was rejected, and this payment depends on no earlier write, so it can take the new token.
          long recoveryToken = Long.parseLong(findTrailer(error, "twinkv-recovery-token").orElseThrow());
          request = request.toBuilder().setIfRecoveryToken(recoveryToken).build();
          continue;
        }
        Status.Code code = error.getStatus().getCode();
        if (!RETRYABLE_CODES.contains(code) || System.nanoTime() - deadline > 0) {
          throw error;
        }
        String outcome = findTrailer(error, "twinkv-outcome").orElse("outcome-unknown");
        System.err.println("retrying after code=" + code + " outcome=" + outcome);
        Thread.sleep(RETRY_DELAY_MILLISECONDS);
      }
    }
  }

  /** Creates one record after another until isStopping is set, and prints each new state ID. */
  private List<Payment> recordPayments() throws InterruptedException {
    List<Payment> payments = new ArrayList<>();
    long highestStateId = 0;
    // Any get returns the first token, even for an absent key.
    GetRequest firstGet = GetRequest.newBuilder().setKey(ByteString.copyFromUtf8("payment/")).build();
    long recoveryToken = stub.withDeadlineAfter(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS).get(firstGet).getRecoveryToken();
    while (!isStopping) {
      String paymentId = UUID.randomUUID().toString();
      PutRequest request =
          PutRequest.newBuilder()
              .setKey(ByteString.copyFromUtf8("payment/" + paymentId))
              .setValue(ByteString.copyFromUtf8("{\"id\":\"%s\",\"amount\":%d}".formatted(paymentId, payments.size())))
              .setIfAbsent(true)
              .setRequestId(ByteString.copyFromUtf8(paymentId))
              .setIfRecoveryToken(recoveryToken)
              .build();
      WriteResponse response = putWithRetries(request);
      recoveryToken = response.getRecoveryToken();
      payments.add(new Payment(request, response));
      if (response.getStateId() > highestStateId) {
        highestStateId = response.getStateId();
        System.err.println("acknowledged in state_id=" + highestStateId + " mode=" + response.getMode());
      }
    }
    return payments;
  }

  /** Throws IllegalStateException unless the key of payment has the acknowledged value and version. */
  private void verifyPayment(Payment payment) {
    GetRequest request = GetRequest.newBuilder().setKey(payment.request().getKey()).build();
    GetResponse actual = stub.withDeadlineAfter(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS).get(request);
    GetResponse expected =
        GetResponse.newBuilder()
            .setFound(true)
            .setValue(payment.request().getValue())
            .setVersion(payment.response().getVersion())
            .setRecoveryToken(actual.getRecoveryToken())
            .build();
    if (!actual.equals(expected)) {
      throw new IllegalStateException(
          "key=%s has [%s], expected [%s]".formatted(request.getKey().toStringUtf8(), actual, expected));
    }
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 1) {
      System.err.println("Usage: Payments PROXY_GRPC_ADDRESS");
      System.exit(2);
    }
    ManagedChannel channel = ManagedChannelBuilder.forTarget(arguments[0]).usePlaintext().build();
    ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT);
    try {
      Payments example = new Payments(channel);
      List<Future<List<Payment>>> writers = new ArrayList<>();
      for (int index = 0; index < WRITER_COUNT; index++) {
        writers.add(executor.submit(example::recordPayments));
      }
      System.in.readAllBytes();
      example.isStopping = true;
      List<Payment> payments = new ArrayList<>();
      for (Future<List<Payment>> writer : writers) {
        payments.addAll(writer.get());
      }
      payments.forEach(example::verifyPayment);
      System.out.println("verified payment_count=" + payments.size());
    } finally {
      executor.shutdownNow();
      channel.shutdownNow();
    }
  }
}
