"""Runs both clients against a cluster with TLS. Usage: test_cluster.py URL CERTIFICATE_DIRECTORY

The directory has the identity "ledger" with the prefix "ledger/", also as ledger.p12.
"""

import ssl
import subprocess
import sys
import unittest

from twinkv_client import Client, RejectedError, Transaction, TwinkvError

URL, CERTIFICATE_DIRECTORY = sys.argv[1:]


def connect_client(trusts_cluster=True):
    context = ssl.create_default_context(cafile=f"{CERTIFICATE_DIRECTORY}/ca.crt" if trusts_cluster else None)
    context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13 on.
    context.load_cert_chain(f"{CERTIFICATE_DIRECTORY}/ledger.crt", f"{CERTIFICATE_DIRECTORY}/ledger.key")
    return Client([URL], ssl_context=context, report_retry=print if trusts_cluster else sys.exit)


class ClusterTest(unittest.TestCase):
    def test_batches_and_snapshots(self):
        with connect_client() as client:
            keys = [f"ledger/python/{index:04}" for index in range(1500)]
            self.assertEqual([[5]] * len(keys), [result.counters for result in client.run_batch([Transaction().add(key, 5) for key in keys])])
            snapshot = client.create_snapshot()
            deleted, rejected, item, absent = client.run_batch(
                [Transaction().delete(keys[0]), Transaction().add(keys[1], -6, minimum=0), keys[2], "ledger/absent"])
            self.assertTrue(deleted.both_sites)
            self.assertIsInstance(rejected, RejectedError)
            self.assertEqual(("out_of_bounds", b"5", None), (rejected.code, item.value, absent))
            self.assertIsNone(client.get(keys[0]))
            self.assertEqual(b"5", client.get(keys[0], snapshot=snapshot).value)
            self.assertEqual(b"5", client.run_batch([keys[0]], snapshot=snapshot)[0].value)
            self.assertEqual(keys, [item.key.decode() for item in client.scan("ledger/python/", snapshot=snapshot)])

    def test_scan_between_longest_binary_keys(self):
        with connect_client() as client:
            prefix = b"ledger/long/python/".ljust(4092, b"\xff")
            keys = [prefix + b"%04d" % index for index in range(400)]
            client.run_batch([Transaction().put(key, bytes(1000)) for key in keys])
            self.assertEqual(399, sum(1 for _ in client.scan(prefix, start=keys[0], end=keys[-1])))

    def test_parts(self):
        with connect_client() as client:
            result = client.commit(Transaction().add("ledger/{payer}", -1).add("ledger/{payee}", 1))
            self.assertEqual((0, []), (result.version, result.counters))
            self.assertTrue(result.parts and all(part.version for part in result.parts), result)

    def test_feed(self):
        with connect_client() as client:
            start = client.create_snapshot()
            client.commit(Transaction().put(b"ledger/feed/\xff", b"").add("ledger/feed/{t}", 2).put("ledger/other", ""))
            until = client.create_snapshot()
            batches = list(client.read_feed("ledger/feed/", snapshot=start, until=until))
            self.assertEqual(until, batches[-1].snapshot)
            self.assertCountEqual(
                [("request", b"ledger/feed/\xff", b"", None), ("request", b"ledger/feed/{t}", None, 2), ("sums", b"ledger/feed/{t}", b"2", None)],
                [(change.cause, write.key, write.value, write.add) for batch in batches for change in batch.changes for write in change.writes])
            first = next(client.read_feed("ledger/feed/"))
            self.assertEqual([], first.changes)
            self.assertEqual([], next(client.read_feed("ledger/feed/", cursor=first.cursor)).changes)
            with self.assertRaisesRegex(TwinkvError, "forbidden"):
                next(client.read_feed("foreign"))

    def test_refusals(self):
        with connect_client() as client:
            self.assertEqual(["forbidden"] * 2, [result.code for result in client.run_batch([Transaction().put("ledger/refused", ""), "foreign"])])
            self.assertIsNone(client.get("ledger/refused"))
        with connect_client(trusts_cluster=False) as client, self.assertRaisesRegex(TwinkvError, "CERTIFICATE_VERIFY_FAILED"):
            client.get("ledger/absent")

    def test_java(self):
        subprocess.run(["java", "-enableassertions", "ClusterTest", URL, CERTIFICATE_DIRECTORY], check=True)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
