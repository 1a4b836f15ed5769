# Encrypted backups in object storage

## Problem

Backups and exports were plain files on the command's machine. Nothing scheduled them, deleted old ones, or noticed that they had stopped.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Cipher | age, in the command. The scheduled machine has only public keys, and `age` reads the files without twinkv | A symmetric key, which that machine would hold. Encryption on the nodes, whose connections have TLS |
| Unit | Each shard's file, after compression. age's chunks allow the seek to the request IDs | One archive, which ends the parallelism |
| Manifest | Plain, with the checksums of the ciphertext. Incremental backups, `list`, `prune` and `verify --checksums-only` need no secret key | An encrypted one. A signature, which needs a second kind of key; the manual states that limit |
| S3 client | minio-go, behind `filestore.Directory` | The AWS SDK, which has many more modules and asks an instance's metadata service by default |
| Exclusion in S3 | Conditional writes for `unfinished` and `restores` | A lock object, which a killed command leaves behind |
| Schedule | A systemd timer and `backup run` | A scheduler in the controllers, which would need the credentials and move all data through them |
| Time of the last backup | The audit log's last `BACKUP_SUCCESS` since a promotion | A metric of the command, which is absent exactly when its machine is |

`prune` follows `base_snapshot` and not the directory names, so it also serves a layout of the operator's own.

## Measurements

300,000 keys with 1,000 random bytes each, 4 nodes, 32 shards, SeaweedFS on loopback, and a load average of 65 on the machine. The runs alternated.

| | Local and plain | S3 and encrypted |
|---|---|---|
| Restore | 4.9, 4.6 and 3.9 s | 5.1, 4.7 and 5.3 s |
| Backup | 1.9 s | 7.4 s, as the first write to that server |

`bench/offsite-restore.sh 256 2000000` restores a chain of 2.2 million keys on an idle 32-core machine. The plain restore took 25.5 and 17.3 s, and the encrypted one from S3 21.0 and 16.1 s.
It always ran second. A third run exceeded the 80 s allowed for the whole script, without a result.

## Open

- Only SeaweedFS has been tried, over plain HTTP. The timers have not run under systemd; a test runs their commands.
- Nothing restores a scheduled backup to prove it. `backup verify --checksums-only` is not scheduled either.
