package com.github.puvela.twinkv.client;

/** An element of a batch: a get or a {@link Transaction}. */
public sealed interface Operation permits Operation.Get, Transaction {
  record Get(byte[] key) implements Operation {}
}
