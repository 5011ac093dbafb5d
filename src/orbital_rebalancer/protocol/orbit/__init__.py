"""Leading from orbit: leases, provisional chains, bundles and the time service."""
