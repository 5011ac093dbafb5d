# Without a secret, any local user could write to etcd

**Found by** reading the manual, which said so. `orbital-rebalancer etcd DIRECTORY` served plain HTTP on loopback, for
clients and peers. The token between launchers on loopback was a hash of values that another user can know.

**Fix.** Without a secret, `etcd` creates a random one in the user's state directory (mode 0700), and always runs with
mutual TLS. A client of a loopback endpoint tries what its arguments say, and then that secret, so `HOST:PORT` and
`http://` endpoints in stored runs, and a plain etcd that the user operates, keep working. Launchers without a secret mix
it into their token.

etcd stores its peers' URLs, so an existing directory cannot simply switch. Its members start with TLS for clients and
their old URL for peers, and then rejoin under `https://` one at a time. Each prints `ready` only afterwards.

**Rejected.** A proxy that checks the user id of each TCP peer would have kept plain `etcdctl` working. But etcd dials its
peers itself, so another user could take the port of a stopped member and send Raft messages. The cache directory is no
place for the secret, since users delete it at any time.

**Offline guesses of a secret have no fix.** Every host derives the certificate authority from the secret alone, and a TLS
server sends its certificate before it authenticates the client. Only a password-authenticated key exchange avoids that,
and etcd offers none. Each guess costs one scrypt (N = 2^16, r = 8). The manual's secret and the default one have 256 random
bits, so guessing them is infeasible, and a secret below 16 characters is refused.

**Cost.** TLS on loopback, which every benchmark of the etcd log already had. A client of an `http://` or bare endpoint
loses one failed connection when it opens. `etcdctl` needs the files in `DIRECTORY/tls-*`. The first start of an old directory
takes three rejoins, during which its peer ports still accept plain HTTP. A launcher of an earlier release cannot reach such an etcd.

**Tests.** `tests/etcd/test_access.py`.
