"""A KVN comment is no part of an input's hash, in any letter case."""

from pathlib import Path

from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.runs.table_comments import remove_comments


def test_lower_case_comment_is_removed_unless_a_stored_hash_includes_it():
    data = b"ccsds_omm_vers = 2.0\ncomment a note\nobject_name = A\n"
    arguments = "constellation.elements", Path("fleet.kvn"), data
    assert remove_comments(*arguments) == b"ccsds_omm_vers = 2.0\nobject_name = A\n"
    with select_readers(3):
        assert remove_comments(*arguments) == data
