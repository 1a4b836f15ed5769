"""Records payments through a twinkv proxy until stdin ends, and then reads every acknowledged one back.

Usage: payments.py PROXY_GRPC_ADDRESS
"""

import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import grpc

from twinkv.v1.kv_pb2 import GetRequest, GetResponse, PutRequest, WriteResponse
from twinkv.v1.kv_pb2_grpc import KVStub

WRITER_COUNT = 4
# The proxy answers within max_write_stall, 10 s by default. This timeout only detects a proxy that hangs.
CALL_TIMEOUT_SECONDS = 15.0
RETRY_TIMEOUT_SECONDS = 120.0
RETRY_DELAY_SECONDS = 0.1
RETRYABLE_CODES = {grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED, grpc.StatusCode.RESOURCE_EXHAUSTED}


@dataclass(frozen=True)
class Payment:
    """An acknowledged write."""

    request: PutRequest
    response: WriteResponse


def put_with_retries(stub: KVStub, request: PutRequest) -> WriteResponse:
    """Repeats request. Its request_id makes it apply once, even after an unknown outcome.

    Its if_recovery_token keeps a delayed call from being executed after a promotion that has dropped a rejection.
    """
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            response: WriteResponse = stub.Put(request, timeout=CALL_TIMEOUT_SECONDS)
            return response
        except grpc.RpcError as error:
            trailers = dict(error.trailing_metadata())
            if trailers.get("twinkv-code") == "recovery_token_changed":
                # No call was rejected, and this payment depends on no earlier write, so it can take the new token.
                request.if_recovery_token = int(trailers["twinkv-recovery-token"])
                continue
            if error.code() not in RETRYABLE_CODES or time.monotonic() > deadline:
                raise
            outcome = trailers.get("twinkv-outcome", "outcome-unknown")
            sys.stderr.write(f"retrying after code={error.code().name} outcome={outcome}\n")
            time.sleep(RETRY_DELAY_SECONDS)


def record_payments(stub: KVStub, stop_event: threading.Event) -> list[Payment]:
    """Creates one record after another until stop_event is set, and prints each new state ID."""
    payments: list[Payment] = []
    highest_state_id = 0
    # Any get returns the first token, even for an absent key.
    recovery_token = stub.Get(GetRequest(key=b"payment/"), timeout=CALL_TIMEOUT_SECONDS).recovery_token
    while not stop_event.is_set():
        payment_id = str(uuid.uuid4())
        request = PutRequest(
            key=f"payment/{payment_id}".encode(),
            value=f'{{"id":"{payment_id}","amount":{len(payments)}}}'.encode(),
            if_absent=True,
            request_id=payment_id.encode(),
            if_recovery_token=recovery_token,
        )
        response = put_with_retries(stub, request)
        recovery_token = response.recovery_token
        payments.append(Payment(request, response))
        if response.state_id > highest_state_id:
            highest_state_id = response.state_id
            sys.stderr.write(f"acknowledged in state_id={response.state_id} mode={response.mode}\n")
    return payments


def verify_payment(stub: KVStub, payment: Payment) -> None:
    """Raises RuntimeError unless the key of payment has the acknowledged value and version."""
    actual: GetResponse = stub.Get(GetRequest(key=payment.request.key), timeout=CALL_TIMEOUT_SECONDS)
    actual.ClearField("recovery_token")
    expected = GetResponse(found=True, value=payment.request.value, version=payment.response.version)
    if actual != expected:
        raise RuntimeError(f"key={payment.request.key!r} has [{actual}], expected [{expected}]")


def run_example(address: str) -> None:
    with grpc.insecure_channel(address) as channel, ThreadPoolExecutor(WRITER_COUNT) as executor:
        stub = KVStub(channel)
        stop_event = threading.Event()
        writers = [executor.submit(record_payments, stub, stop_event) for _ in range(WRITER_COUNT)]
        try:
            sys.stdin.read()
        finally:
            stop_event.set()
        payments = [payment for writer in writers for payment in writer.result()]
        for payment in payments:
            verify_payment(stub, payment)
    print(f"verified payment_count={len(payments)}")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    run_example(sys.argv[1])
