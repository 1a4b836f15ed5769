package com.github.puvela.twinkv.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The lines of one HTTP response. Unlike the body handlers of java.net.http, it fails once the server has been silent for a timeout. */
final class LineStream implements Flow.Subscriber<List<ByteBuffer>>, AutoCloseable {
  /** Exactly one field is not null. */
  private record Input(byte[] data, IOException error) {}

  private final Duration timeout;
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final BlockingQueue<Input> inputs = new LinkedBlockingQueue<>();
  private byte[] data = new byte[0];
  private int offset;

  LineStream(Duration timeout) {
    this.timeout = timeout;
  }

  /** Sends request, and returns the response, whose body readLine reads. */
  HttpResponse<?> open(HttpClient http, HttpRequest.Builder request) throws IOException, InterruptedException {
    var response = http.send(request.timeout(timeout).build(), HttpResponse.BodyHandlers.ofPublisher());
    response.body().subscribe(this);
    return response;
  }

  /** Throws at the end of the response, also within a line. */
  String readLine() throws IOException, InterruptedException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (true) {
      int start = offset;
      while (offset < data.length && data[offset] != '\n') {
        offset++;
      }
      line.write(data, start, offset - start);
      if (offset < data.length) {
        offset++;
        return line.toString(UTF_8);
      }
      receiveData();
    }
  }

  private void receiveData() throws IOException, InterruptedException {
    subscription.thenAccept(current -> current.request(1));
    Input input = inputs.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    if (input == null) {
      throw new HttpTimeoutException("no data within callTimeout=" + timeout);
    }
    if (input.error != null) {
      throw input.error;
    }
    data = input.data;
    offset = 0;
  }

  @Override
  public void onSubscribe(Flow.Subscription accepted) {
    subscription.complete(accepted);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    ByteBuffer joined = ByteBuffer.allocate(buffers.stream().mapToInt(ByteBuffer::remaining).sum());
    buffers.forEach(joined::put);
    inputs.add(new Input(joined.array(), null));
  }

  @Override
  public void onError(Throwable error) {
    inputs.add(new Input(null, new IOException(error)));
  }

  @Override
  public void onComplete() {
    inputs.add(new Input(null, new EOFException("the response has ended")));
  }

  @Override
  public void close() {
    subscription.thenAccept(Flow.Subscription::cancel);
  }
}
