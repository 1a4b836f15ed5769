"""Runs each client as a process with one protocol. As a program, it is the Python one.

The arguments are a directory with the TLS files of "ledger" or "", the retry timeout in seconds, and the endpoints. Each line of the input is
VERB KEY, and commits a transaction that adds 1 to KEY. The verbs are add, add-in-both-sites, put-oversized, and repeat for the previous
transaction. Each line of the output is CODE OUTCOME RETRY_COUNT. Python and Java also have the verb get, whose success has the
highest state ID as its OUTCOME.
"""

import contextlib
import ssl
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence

from twinkv_client import Client, Transaction, TwinkvError

PROGRAMS = {"python": [sys.executable, "-B", __file__], "java": ["java", "CommandDriver"], "go": ["godriver"]}


@contextlib.contextmanager
def start_driver(language: str, endpoints: Sequence[str], directory: str = "", retry_timeout: int = 60) -> Iterator[Callable[..., tuple[str, int]]]:
    """Yields a function that takes a verb and a key, and returns "CODE OUTCOME" and the number of retries."""
    with subprocess.Popen([*PROGRAMS[language], directory, str(retry_timeout), *endpoints], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        def run_command(verb: str, key: str = "key") -> tuple[str, int]:
            print(verb, key, file=process.stdin, flush=True)
            result, retry_count = process.stdout.readline().rsplit(" ", 1)
            return result, int(retry_count)

        yield run_command


def load_context(directory: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=f"{directory}/ca.crt")
    context.load_cert_chain(f"{directory}/ledger.crt", f"{directory}/ledger.key")
    return context


def serve_commands(directory: str, retry_timeout: str, *endpoints: str) -> None:
    retries = []
    client = Client(endpoints, ssl_context=load_context(directory) if directory else None, retry_timeout=int(retry_timeout), report_retry=retries.append)
    for verb, key in map(str.split, sys.stdin):
        if verb != "repeat":
            transaction = Transaction(require_both_sites=verb == "add-in-both-sites").add(key, 1)
        for index in range(20 if verb == "put-oversized" else 0):
            transaction.put(f"{key}{index}", bytes(1_000_000))
        try:
            client.get(key) if verb == "get" else client.commit(transaction)
            print("ok", client.highest_state_id if verb == "get" else "applied", len(retries), flush=True)
        except TwinkvError as error:
            print(error.code, error.details["outcome"], len(retries), flush=True)
        retries.clear()


if __name__ == "__main__":
    serve_commands(*sys.argv[1:])
