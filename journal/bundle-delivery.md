# Delivering bundles while relays fail

## Outline
1. **Copies.** A node that knows of a recent failure sends a report, heartbeat, renewal, Grant or order on several routes. Without such knowledge it sends one, as before.
2. **Duplicates.** All copies have one bundle name. The destination opens a name once.
3. **Shared knowledge.** A node records failed, slow and drained neighbours with an expiry. Parcels carry the records, and every route search uses them.
4. **Waiting parcels** are routed again when a record expires or arrives.
5. **Link layer.** A hop on a link without a carrier fails at once.
