"""Pays from one account to several others until stdin ends, and then checks that each has applied once.

Usage: payments.py URL...
"""

import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

from twinkv_client import Client, RejectedError, Transaction

WRITER_COUNT = 4
AMOUNT = 25


def record_payments(client: Client, account: bytes, payer: bytes, stop_event: threading.Event) -> list[tuple[bytes, bytes]]:
    """Returns the acknowledged records in key order, and prints each new state ID."""
    records: list[tuple[bytes, bytes]] = []
    highest_state_id = 0
    while not stop_event.is_set():
        key, value = b"%b/payment/%09d" % (account, len(records)), uuid.uuid4().bytes
        result = client.commit(Transaction().require_absent(key).put(key, value).add(payer, -AMOUNT).add(account + b"/total", AMOUNT))
        records.append((key, value))
        if result.state_id > highest_state_id:
            highest_state_id = result.state_id
            sys.stderr.write(f"acknowledged in state_id={result.state_id} mode={result.mode} recovery_token={result.recovery_token}\n")
    return records


def verify_account(client: Client, account: bytes, records: list[tuple[bytes, bytes]]) -> None:
    assert [(item.key, item.value) for item in client.scan(account, end=account + b"/total")] == records, "the stored records differ from the acknowledged ones"
    expected_total, total = AMOUNT * len(records), client.get(account + b"/total")
    assert total and int(total.value) == expected_total, f"total={total}, expected {expected_total}"
    try:
        client.commit(Transaction().add(account + b"/total", -expected_total - 1, minimum=0))
    except RejectedError as error:
        assert error.code == "out_of_bounds", error
    else:
        raise AssertionError("an overdraft succeeded")


def run_example(endpoints: list[str]) -> None:
    client = Client(endpoints, retry_timeout=120, report_retry=lambda details: sys.stderr.write(f"retrying after code={details['code']}\n"))
    accounts, stop_event = [f"{{{uuid.uuid4()}}}".encode() for _ in range(WRITER_COUNT)], threading.Event()
    payer = f"{uuid.uuid4()}/position".encode()
    with client, ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(record_payments, client, account, payer, stop_event) for account in accounts]
        try:
            sys.stdin.read()
        finally:
            stop_event.set()
        for account, writer in zip(accounts, writers):
            verify_account(client, account, writer.result())
        payment_count, position = sum(len(writer.result()) for writer in writers), client.get(payer)
    assert position and int(position.value) == -AMOUNT * payment_count, f"position={position}, expected {-AMOUNT * payment_count}"
    print(f"verified payment_count={payment_count}")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    run_example(sys.argv[1:])
