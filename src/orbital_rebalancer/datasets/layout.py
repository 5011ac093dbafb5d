"""Finds each image's class in a directory tree that may have wrapper and split directories."""

import itertools
import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path, PurePosixPath
from typing import TypeAlias

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading, is_resuming

_SPLIT_WORD = re.compile(
    r"(train(ing|val)?|val(id(ation|ate)?)?|test(ing)?|dev|eval(uation)?|holdout|pred(ict(ion)?s?)?"
    r"|unlabell?ed|fold|split|part|batch)(set|data|dataset|images)?"
)
_CONTENT_NAMES = {"image", "img", "mask", "label", "annotation"}
_MASK_NAMES = {"mask", "masks", "label", "labels", "annotation", "annotations"}
_HELD_OUT_NAME = re.compile(
    r"(val(id(ation)?)?|test(ing)?|holdout|pred|unlabell?ed)(set|data|images)?"
)
_UNLABELLED_NAME = re.compile(r"unlabell?ed(set|data|images)?")
_ACQUISITION_NAME = re.compile(r"(19|20)\d\d([-_]?\d\d){0,2}|(scene|tile|patch)[-_ ]?\d+")
"""A date or a numbered scene, which is not a class."""
_TIMESTAMP_NAME = re.compile(
    r"(19|20)\d\d([-_]?\d\d){2}[t _-]\d\d([-_:]?\d\d){0,2}([.,]\d+)?(z|[+-]\d\d([-_:]?\d\d)?)?"
)
_LAYER_SUFFIX = re.compile(r"(?:B\d[\dA]?|VV|VH|HH|HV|mask|label|gt)(?=\.)", re.I)
_LAYER_NAME = re.compile(rf"(.*?)(?:(?:^|[/_.-]){_LAYER_SUFFIX.pattern})?\.\w+", re.I | re.S)
"""The group is a file's name without the suffix that marks one band or the mask of an image."""
_DEPTH_ADVICE = "set data.class_depth to the level of the class directories, counted from 1"

_Tree: TypeAlias = dict[str, tuple[str, ...]]
"""For each image's name, its directories below some root."""


def summarize_names(names: Sequence[str]) -> str:
    return ", ".join(names[:5]) + (f" and {len(names) - 5} more" if len(names) > 5 else "")


def split_path(name: str) -> tuple[str, ...]:
    """Return PurePosixPath(name).parts, which takes ten times as long for a usual name."""
    parts = tuple(name.split("/"))
    return PurePosixPath(name).parts if "" in parts or "." in parts else parts


def find_classes(
    source: Path, image_names: Iterable[str], notices: list[str], class_depth: int | None = None
) -> dict[str, str]:
    """Return the class of each image in a class directory. class_depth sets their level."""
    tree = {name: split_path(name)[:-1] for name in image_names}
    remarks: list[str] = []
    try:
        if class_depth is None:
            labels = _label_tree(tree, remarks)
            if not is_legacy_reading():
                _require_one_file_per_image(list(labels))
        else:
            labels = {
                name: directories[class_depth - 1]
                for name, directories in tree.items()
                if len(directories) >= class_depth
            }
            if not is_legacy_reading():
                labels = _merge_depth_labels(labels, class_depth, remarks)
            remarks += _list_depth_remarks(sorted(set(labels.values())))
        "".join(set(labels.values())).encode()
    except UnicodeEncodeError as error:
        name = next(name for name in labels.values() if error.object[error.start] in name)
        raise InputError(f"{source}: the class name {name!a} is not UTF-8. Rename it") from error
    except ValueError as error:
        raise InputError(f"{source}: {error}") from error
    if not labels and (directories := sorted(_strip_wrappers(tree))):
        raise InputError(
            f"{source}: the directories {summarize_names(directories)} are not classes, and hold "
            "no class directories. Expected CLASS/IMAGE or SPLIT/CLASS/IMAGE"
        )
    notices += [f"{source}: {remark}" for remark in dict.fromkeys(remarks)]
    return {name: labels[name] for name in tree if name in labels}


def _require_one_file_per_image(names: Sequence[str]) -> None:
    """Raise ValueError if most files are the bands or masks of common images."""
    if not _LAYER_SUFFIX.search("\0".join(names)):
        return
    stems_by_image: dict[str, set[str]] = defaultdict(set)
    for name in names:
        if match := _LAYER_NAME.fullmatch(name):
            stems_by_image[match[1]].add(name.rpartition(".")[0])
    groups = [sorted(stems) for stems in stems_by_image.values() if len(stems) > 1]
    if 2 * sum(map(len, groups)) > len(names):
        raise ValueError(
            f"ambiguous: {summarize_names(groups[0])} are named like the bands or masks of one "
            "image. Stack the bands in one file and remove the masks. If each file is an image, "
            + _DEPTH_ADVICE
        )


def _list_words(name: str) -> list[str]:
    return [word.lower() for word in re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", name)]


def _have_different_subjects(names: Iterable[str]) -> bool:
    """Whether names differ in words that denote no split, as train_station and test_site do."""
    subjects = {
        tuple(itertools.filterfalse(_SPLIT_WORD.fullmatch, _list_words(name))) for name in names
    }
    return len(subjects) > 1


def _is_split_name(name: str) -> bool:
    """Whether a word of name denotes a split, as in train_set, seg_test or ValData."""
    return any(map(_SPLIT_WORD.fullmatch, _list_words(name)))


def _is_content_name(name: str) -> bool:
    return name.lower().removesuffix("s") in _CONTENT_NAMES


def _fold_class_name(name: str) -> str:
    return re.sub(r"(?<!\d)[\s_-]+(?!\d)", "", unicodedata.normalize("NFC", name)).casefold()


def _group_by_directory(tree: _Tree) -> dict[str, _Tree]:
    subtrees: dict[str, _Tree] = defaultdict(dict)
    for name, directories in tree.items():
        if directories:
            subtrees[directories[0]][name] = directories[1:]
    return subtrees


def _strip_wrappers(tree: _Tree) -> dict[str, _Tree]:
    """Return the first level that has several directories, or else the last level."""
    subtrees = _group_by_directory(tree)
    while len(subtrees) == 1 and (children := _group_by_directory(*subtrees.values())):
        subtrees = children
    return subtrees


def _label_tree(tree: _Tree, remarks: list[str]) -> dict[str, str]:
    subtrees = _strip_wrappers(tree)
    children = {name: sorted(_strip_wrappers(subtree)) for name, subtree in subtrees.items()}
    splits = [name for name in subtrees if _is_split_name(name)]
    # A class may have such a name too (train_station), so splits must also share a class.
    child_counts = Counter(
        child
        for name in splits
        if len(children[name]) > 1
        for child in set(map(_fold_class_name, children[name]))
        if not _is_split_name(child)
    )
    has_shared_class = max(child_counts.values(), default=0) > 1
    is_split_level = len(splits) == len(subtrees) or (
        bool(child_counts)
        and 2 * len(splits) >= len(subtrees)
        and (has_shared_class or all(name in splits or not children[name] for name in subtrees))
    )
    if splits and is_split_level:
        labels = _merge_splits({name: subtrees[name] for name in splits}, remarks)
        has_only_dates = labels and all(
            _ACQUISITION_NAME.fullmatch(name) or _TIMESTAMP_NAME.fullmatch(name)
            for name in set(map(str.lower, labels.values()))
        )
        may_be_classes = len(splits) < len(subtrees) or _have_different_subjects(splits)
        if has_only_dates and may_be_classes and not is_resuming():
            raise ValueError(
                f"ambiguous: {splits[0]} may be a split or a class, so {_DEPTH_ADVICE}"
            )
        return labels
    if all(map(_is_content_name, subtrees)):
        return {}
    _check_class_level(subtrees, remarks)
    return {name: directory for directory, subtree in subtrees.items() for name in subtree}


def _list_similar_name_remarks(names: Sequence[str]) -> list[str]:
    key_counts = Counter(map(_fold_class_name, names))
    if similar := [name for name in names if key_counts[_fold_class_name(name)] > 1]:
        return [f"these similar names are separate classes: {summarize_names(similar)}"]
    return []


def _merge_depth_labels(
    labels: dict[str, str], class_depth: int, remarks: list[str]
) -> dict[str, str]:
    """Merge the splits above class_depth as inference does, and skip unlabelled images."""
    splits: dict[str, dict[str, str]] = defaultdict(dict)
    for image, name in labels.items():
        parents = PurePosixPath(image).parts[: class_depth - 1]
        if not any(map(_UNLABELLED_NAME.fullmatch, map(_fold_class_name, (*parents, name)))):
            splits["/".join(filter(_is_split_name, parents)) or "."][image] = name
    merged = _merge_split_labels(splits, remarks)
    for split, split_labels in splits.items():
        for name in {name for image, name in split_labels.items() if image not in merged}:
            is_held_out = _HELD_OUT_NAME.fullmatch(_fold_class_name(name))
            if not (is_held_out or _is_content_name(name) or name in split.split("/")):
                raise ValueError(
                    f"ambiguous: {name}, the only directory of {split}, may be a class or hold "
                    "unlabelled images. Move it beside the other classes, or name it unlabeled"
                )
    _require_one_spelling(merged, class_depth)
    return merged


def _require_one_spelling(labels: dict[str, str], class_depth: int) -> None:
    """Raise ValueError for similar class names, unless one parent directory has them all."""
    names_by_key: dict[str, dict[tuple[str, ...], set[str]]] = defaultdict(dict)
    for image, name in labels.items():
        parents = PurePosixPath(image).parts[: class_depth - 1]
        names_by_key[_fold_class_name(name)].setdefault(parents, set()).add(name)
    for names_by_parent in names_by_key.values():
        names = set().union(*names_by_parent.values())
        if names not in names_by_parent.values():
            raise ValueError(
                f"ambiguous: {summarize_names(sorted(names))} may be one class or several. Give "
                "the directories one name, or names that differ in more than case and separators"
            )


def _list_depth_remarks(names: Sequence[str]) -> list[str]:
    """Name the classes at data.class_depth that resemble each other or a split."""
    remarks = _list_similar_name_remarks(names)
    if splits := [name for name in names if _HELD_OUT_NAME.fullmatch(_fold_class_name(name))]:
        remarks.append(
            f"data.class_depth makes these split names classes: {summarize_names(splits)}"
        )
    return remarks


def _check_class_level(subtrees: dict[str, _Tree], remarks: list[str]) -> None:
    """Raise ValueError if a key of subtrees may be a region, a split or a copy of the source."""
    names = sorted(subtrees)
    class_keys = set(map(_fold_class_name, names))
    remarks += _list_similar_name_remarks(names)
    descendant_keys = {
        name: set(map(_fold_class_name, set().union(*subtrees[name].values()))) for name in names
    }
    parent_counts = Counter(key for keys in descendant_keys.values() for key in keys)
    shared = sorted(
        key
        for key, parent_count in parent_counts.items()
        if parent_count > 1 and not (_is_split_name(key) or _ACQUISITION_NAME.fullmatch(key))
    )
    if len(shared) > 1:
        cause = f"{summarize_names(names)} share the subdirectories {summarize_names(shared)}"
    elif copies := [name for name in names if len(descendant_keys[name] & class_keys) > 1]:
        cause = f"{copies[0]} has subdirectories that are named like the classes beside it"
    elif splits := [name for name in names if _HELD_OUT_NAME.fullmatch(_fold_class_name(name))]:
        cause = f"{splits[0]} may be a split or a class"
    elif is_legacy_reading():
        return
    elif parents := [name for name in names if _may_hold_classes(subtrees[name])]:
        cause = f"{parents[0]} may be a class, or hold the classes"
    elif masked := [name for name in names if _MASK_NAMES & descendant_keys[name]]:
        cause = f"{masked[0]} has a subdirectory of masks or labels, which may not be images"
    else:
        return
    raise ValueError(f"ambiguous: {cause}. Lay the images out as CLASS/IMAGE, or {_DEPTH_ADVICE}")


def _may_hold_classes(tree: _Tree) -> bool:
    """Whether tree has several named directories, or one beside a name such as train or label."""
    paths = {
        tuple(part for part in path if not _ACQUISITION_NAME.fullmatch(part.lower()))
        for path in set(tree.values())
    } - {()}
    named_paths = {tuple(map(_fold_class_name, filter(_may_be_class, path))) for path in paths}
    return len(named_paths) > 1


def _may_be_class(name: str) -> bool:
    is_acquisition = _ACQUISITION_NAME.fullmatch(name.lower())
    return not (is_acquisition or _is_split_name(name) or _is_content_name(name))


def _check_split_classes(splits: dict[str, _Tree], labels: dict[str, dict[str, str]]) -> None:
    """Raise ValueError if a split's classes may be the subdirectories of a class, or scenes."""
    classes = {split: set(map(_fold_class_name, labels[split].values())) for split in splits}
    wrappers: dict[str, set[str]] = {split: set() for split in splits}
    for split, each in labels.items():
        for path, label in {(splits[split][image], name) for image, name in each.items()}:
            above = itertools.takewhile(_fold_class_name(label).__ne__, map(_fold_class_name, path))
            wrappers[split] |= {
                key for key, part in zip(above, path, strict=False) if _may_be_class(part)
            }
    for split, other in itertools.permutations(splits, 2):
        if not classes[split].isdisjoint(classes[other]) and wrappers[split] == wrappers[other]:
            continue
        has_class_wrapper = wrappers[split] & (classes[other] - classes[split]) or (
            wrappers[split] and wrappers[other] and wrappers[split].isdisjoint(wrappers[other])
        )
        has_scenes = _HELD_OUT_NAME.search(split.lower()) or not any(
            map(_may_be_class, classes[split])
        )
        has_own_classes = len(classes[split]) > 1 and classes[split].isdisjoint(classes[other])
        if has_class_wrapper or (has_scenes and has_own_classes and len(classes[other]) > 1):
            raise ValueError(
                f"ambiguous: {split} and {other} may have their classes at different levels, or "
                f"none. Lay the images out as SPLIT/CLASS/IMAGE, or {_DEPTH_ADVICE}"
            )


def _merge_splits(splits: dict[str, _Tree], remarks: list[str]) -> dict[str, str]:
    labels = {split: _label_tree(subtree, remarks) for split, subtree in splits.items()}
    if not is_legacy_reading():
        _check_split_classes(splits, labels)
    return _merge_split_labels(labels, remarks)


def _merge_split_labels(labels: dict[str, dict[str, str]], remarks: list[str]) -> dict[str, str]:
    """Unify the spellings. A split with one directory, such as val/images, defines no class."""
    class_sets = [set(split_labels.values()) for split_labels in labels.values()]
    keys = {name: _fold_class_name(name) for names in class_sets for name in names}
    if any(len({keys[name] for name in names}) < len(names) for names in class_sets):
        keys = {name: name for name in keys}  # One split has both spellings, so case matters.
    defining_sets = [names for names in class_sets if len(names) > 1] or class_sets
    class_keys = {keys[name] for names in defining_sets for name in names}
    image_counts = Counter(name for each in labels.values() for name in each.values())
    spellings = {keys[name]: name for name, _ in reversed(image_counts.most_common())}
    merged: dict[str, str] = {}
    merged_splits = []
    for split, split_labels in labels.items():
        kept = {
            image: spellings[keys[name]]
            for image, name in split_labels.items()
            if keys[name] in class_keys
        }
        merged |= kept
        if kept:
            merged_splits.append(split)
    if len(merged_splits) > 1:
        remarks.append(f"merged and split again: {', '.join(sorted(merged_splits))}")
    if renamed := sorted(
        f"{n} as {spellings[key]}" for n, key in keys.items() if spellings[key] != n
    ):
        remarks.append(f"read class directories under one name: {summarize_names(renamed)}")
    return merged
