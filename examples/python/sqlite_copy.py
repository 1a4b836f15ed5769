"""Keeps a SQLite copy of the keys with a prefix, from the change feed. It can be killed and restarted at any time.

Each batch of changes and its cursor are one SQLite transaction, so every change applies once, and readers see only snapshots.
The exception is marked by position.is_stale: a restore or a revert has changed keys that the copy could not read yet.
With --until, an existing copy stops at that snapshot and compares the copy with it.
"""

import argparse
import sqlite3

from twinkv_client import Client, FeedBatch, TwinkvError

SCHEMA = """
CREATE TABLE IF NOT EXISTS items (key BLOB PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS entries (change_id TEXT NOT NULL, key BLOB NOT NULL, amount INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS position (id INTEGER PRIMARY KEY CHECK (id = 1), cursor TEXT NOT NULL, is_stale INTEGER NOT NULL);
"""


def load_snapshot(database: sqlite3.Connection, client: Client, prefix: str, snapshot: str) -> bool:
    """Returns False, and changes nothing, if snapshot has expired. The feed outlasts its snapshots, so a later cursor has a readable one."""
    database.execute("SAVEPOINT load")
    try:
        database.execute("DELETE FROM items")
        database.executemany("INSERT INTO items VALUES (?, ?)", ((item.key, item.value) for item in client.scan(prefix, snapshot=snapshot)))
        return True
    except TwinkvError as error:
        if error.code != "snapshot_expired":
            raise
        database.execute("ROLLBACK TO load")
        return False


def apply_changes(database: sqlite3.Connection, batch: FeedBatch) -> None:
    for change in batch.changes:
        for write in change.writes:
            if write.add is not None:  # The debit or the credit of a payment.
                database.execute("INSERT INTO entries VALUES (?, ?, ?)", (change.id, write.key, write.add))
            if write.value is not None:
                database.execute("INSERT OR REPLACE INTO items VALUES (?, ?)", (write.key, write.value))
            elif write.add is None:
                database.execute("DELETE FROM items WHERE key = ?", (write.key,))


def follow_feed(database: sqlite3.Connection, client: Client, prefix: str, until: str) -> None:
    cursor, is_stale = database.execute("SELECT cursor, is_stale FROM position").fetchone() or ("", True)
    for batch in client.read_feed(prefix, cursor=cursor, until=until):  # Without a cursor, the first batch is empty.
        with database:
            apply_changes(database, batch)
            if is_stale or batch.reset_prefix is not None:
                is_stale = not load_snapshot(database, client, prefix, batch.snapshot)
            database.execute("INSERT OR REPLACE INTO position VALUES (1, ?, ?)", (batch.cursor, is_stale))
        print(f"copied change_count={len(batch.changes)} time={batch.time} is_stale={bool(is_stale)}", flush=True)


def verify_copy(database: sqlite3.Connection, client: Client, prefix: str, snapshot: str) -> None:
    rows = database.execute("SELECT key, value FROM items ORDER BY key").fetchall()
    assert rows == [(item.key, item.value) for item in client.scan(prefix, snapshot=snapshot)], "the copy differs from the snapshot"
    (payment_count,) = database.execute("SELECT COUNT(DISTINCT change_id) FROM entries").fetchone()
    print(f"verified key_count={len(rows)} payment_count={payment_count}")


def run_example() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database_path")
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--prefix", default="")
    parser.add_argument("--until", default="", metavar="TOKEN")
    arguments = parser.parse_args()
    database = sqlite3.connect(arguments.database_path)
    database.executescript(SCHEMA)
    with Client(arguments.urls, retry_timeout=540) as client:
        follow_feed(database, client, arguments.prefix, arguments.until)
        verify_copy(database, client, arguments.prefix, arguments.until)


if __name__ == "__main__":
    run_example()
