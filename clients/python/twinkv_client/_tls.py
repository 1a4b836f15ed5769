"""The checks of a server's certificate that OpenSSL does not make by default."""

from __future__ import annotations

import contextlib
import http.client
import os
import ssl
import threading
from typing import Any

_NON_NODE_ROLES = {"monitor", "read", "write", "operator", "arbiter"}
_X509_V_ERR_UNABLE_TO_GET_CRL = 3
# By process ID, because a forked process can inherit a held lock. Several clients can share a context.
_verify_flags_locks: dict[int, threading.Lock] = {}


class NodeConnection(http.client.HTTPSConnection):
    """Enforces the revocation lists of context.

    It refuses a server with another role, because the authority also issues the arbiter's certificate. A load balancer has no role.
    """

    def __init__(self, address: str, timeout: float, context: ssl.SSLContext | None) -> None:
        super().__init__(address, timeout=timeout, context=context)
        self._ssl_context = context

    def connect(self) -> None:
        try:
            if self._ssl_context and (list_count := self._ssl_context.cert_store_stats()["crl"]):
                self._connect_with_lists(self._ssl_context, list_count)
            else:
                super().connect()
            self._check_role()
        except BaseException:
            self._close_socket()
            raise

    def _connect_with_lists(self, context: ssl.SSLContext, list_count: int) -> None:
        """OpenSSL checks either the leaf or the whole chain, needs a list for each certificate that it checks, and names no list's issuer."""
        if list_count == 1:  # It must be the list for the leaf, and then revokes no intermediate.
            return self._run_handshake(context, ssl.VERIFY_CRL_CHECK_LEAF)
        try:
            return self._run_handshake(context, ssl.VERIFY_CRL_CHECK_CHAIN)
        except ssl.SSLCertVerificationError as error:
            if error.verify_code != _X509_V_ERR_UNABLE_TO_GET_CRL or not (presented_chain := self._get_chain("get_unverified_chain")):
                raise
            self._close_socket()
            self._run_handshake(context, ssl.VERIFY_CRL_CHECK_LEAF)
            # The first handshake has proven, for that chain only, that the issuer of an intermediate has no list. It checked no later intermediate.
            if self._get_chain("get_unverified_chain") != presented_chain or len(self._get_chain("get_verified_chain")) not in (2, 3):
                raise

    def _run_handshake(self, context: ssl.SSLContext, flags: ssl.VerifyFlags) -> None:
        http.client.HTTPConnection.connect(self)
        with _verify_flags_locks.setdefault(os.getpid(), threading.Lock()):  # A new socket copies the flags of its context.
            context_flags = context.verify_flags | ssl.VERIFY_CRL_CHECK_LEAF
            context.verify_flags = context_flags | flags
            try:
                self.sock = context.wrap_socket(self.sock, server_hostname=self.host, do_handshake_on_connect=False)
            finally:
                context.verify_flags = context_flags
        self.sock.do_handshake()

    def _get_chain(self, method_name: str) -> list[Any]:
        """Returns no certificate if the interpreter lacks that method, which SSLSocket has only from Python 3.13 on."""
        with contextlib.suppress(AttributeError, KeyError):
            return [certificate.public_bytes() for certificate in getattr(vars(self.sock)["_sslobj"], method_name)() or []]
        return []

    def _check_role(self) -> None:
        subject: Any = (self.sock.getpeercert() or {}).get("subject", ())
        roles = [value for attributes in subject for name, value in attributes if name == "organizationalUnitName" and value in _NON_NODE_ROLES]
        if roles:
            raise ssl.SSLCertVerificationError(f"the server's certificate has roles={roles}, expected 'node' or none")

    def _close_socket(self) -> None:
        """Keeps the state of a request, which connects after it has begun."""
        if self.sock is not None:
            self.sock.close()
            self.sock = None
