"""The one quorum rule, for rounds, elections and the copies of a model version."""


def has_majority(count: int, total_count: int) -> bool:
    """Whether count is more than half of total_count, so that any two such sets intersect."""
    return 2 * count > total_count
