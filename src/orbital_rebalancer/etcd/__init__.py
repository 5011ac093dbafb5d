"""The supervisor of an etcd member."""
