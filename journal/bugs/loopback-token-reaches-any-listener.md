# Hosts without a secret sent their token to any listener

## Symptom
The independent test of the guards read it in the code. Hosts on loopback used no TLS, and a client sends its token first. Another user
who listened on the port of an absent host received a token for the whole job, including its stored inputs.

## Cause
The token proves the client to the server. Nothing proved the server to the client.

## Fix
Such hosts use mutual TLS with the user's local secret, as their etcd already did. The processes of one host still use a plain token,
because their launcher holds their ports from start to end.

## Other options
A challenge and response would be a second handshake to maintain.

## Cost
Several hosts on loopback pay what hosts with a secret pay: one key derivation for each launcher, and TLS between hosts.

## Test
`test_host_without_a_secret_sends_no_token_to_a_listener_without_a_certificate` in `tests/runtime/hosts/test_topology.py`.
