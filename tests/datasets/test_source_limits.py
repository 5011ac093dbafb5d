"""Sources that this machine cannot read or hold are refused once, with the cause."""

import operator
import pwd
import resource
import tracemalloc
import zipfile

import numpy as np
import psutil
import pytest
from support.allocations import measure_peak_bytes
from support.cgroups import emulate_cgroup

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets import large_arrays, source_function
from orbital_rebalancer.datasets.cache import DIRECTORY_VARIABLE, get_cache_directory
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.sources import open_source
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.transport.credentials import load_local_secret

LIMIT_BYTES = 2**29
SCENE_SOURCE = """
import numpy as np

def load_images():
    scene = np.broadcast_to(np.uint8(0), (8200, 8200, 1))
    yield dict(image=scene, label="a")
    yield dict(image=scene[:8, :8], label="b")
"""


def write_relabelled_zip(path, names, attribute, value):
    """Change an attribute of the last member in the central directory."""
    with zipfile.ZipFile(path, "w") as archive:
        for name in names:
            archive.writestr(name, b"content")
        setattr(archive.getinfo(names[-1]), attribute, value)
    return path


@pytest.mark.parametrize(
    ("file_name", "names"),
    [("a.zip", ["A/0.png", "B/0.png"]), ("a.npz", ["labels.npy", "images.npy"])],
)
@pytest.mark.parametrize(
    ("attribute", "value", "cause"),
    [("compress_type", 9, "Deflate64"), ("compress_type", 6, "method 6"), ("flag_bits", 1, "encr")],
)
def test_unreadable_zip_member_names_its_cause(tmp_path, file_name, names, attribute, value, cause):
    path = write_relabelled_zip(tmp_path / file_name, names, attribute, value)
    with pytest.raises(InputError, match=f"{names[-1]} .*{cause}.*Unpack"), open_source(path, None):
        pass


def test_unreadable_zip_member_that_is_no_image_is_skipped(tmp_path):
    names = ["A/0.png", "B/0.png", "notes.txt"]
    path = write_relabelled_zip(tmp_path / "a.zip", names, "compress_type", 9)
    with open_source(path, None) as listing:
        assert len(listing.readers) == 2


@pytest.mark.parametrize("dtype", [np.uint8, np.uint16])
def test_resized_images_may_exceed_the_memory(tmp_path, monkeypatch, dtype):
    image_count, limit_bytes = 800 // np.dtype(dtype).itemsize ** 2, 2**25
    images = np.random.default_rng(0).integers(0, 250, (image_count, 8, 8, 3), dtype)
    np.savez(path := tmp_path / "images.npz", images=images, labels=np.arange(len(images)) % 2)
    scenario = load_scenario(None, {"data.source": str(path), "data.tile_size": 128})
    assert image_count * 160 * 160 * 3 * np.dtype(dtype).itemsize ** 2 > 1.5 * limit_bytes
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(tmp_path / "in-memory"))
    expected = load_dataset(scenario)
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(tmp_path / "on-disk"))
    monkeypatch.setattr(large_arrays, "CHUNK_BYTES", 2**20)
    emulate_cgroup(monkeypatch, tmp_path, {"memory.max": limit_bytes})
    tracemalloc.start()
    try:
        dataset, (_, peak_bytes) = load_dataset(scenario), tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert dataset.fingerprint == expected.fingerprint
    assert np.array_equal(dataset.training_images, expected.training_images)
    assert peak_bytes < limit_bytes


@pytest.mark.parametrize("source", ["memory.max", "ulimit -v"])
def test_a_source_must_fit_in_the_limits_of_the_job(tmp_path, monkeypatch, source):
    if source == "memory.max":  # Only the list of the images must fit.
        emulate_cgroup(monkeypatch, tmp_path, {"memory.max": 2**22})
    else:
        limits = {resource.RLIMIT_AS: psutil.Process().memory_info().vms + LIMIT_BYTES}
        monkeypatch.setattr(
            resource, "getrlimit", lambda kind: (limits.get(kind, resource.RLIM_INFINITY),) * 2
        )
    images = np.random.default_rng(0).integers(0, 256, (4000, 8, 8, 3), np.uint8)
    np.savez(path := tmp_path / "images.npz", images=images, labels=np.arange(len(images)) % 2)
    scenario = load_scenario(None, {"data.source": str(path), "data.tile_size": 128})
    with pytest.raises(InputError, match=f"too little memory: decoding .*{source}"):
        load_dataset(scenario)


@pytest.mark.parametrize(
    ("function", "variable"),
    [(get_cache_directory, DIRECTORY_VARIABLE), (load_local_secret, "XDG_STATE_HOME")],
)
def test_user_without_a_home_directory_gets_a_remedy(tmp_path, monkeypatch, function, variable):
    for name in ("HOME", "XDG_CACHE_HOME", variable):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr(pwd, "getpwuid", {}.__getitem__)
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InputError, match=f"no home directory.*{variable}"):
        function()
    assert not list(tmp_path.iterdir())


def test_oversized_item_is_refused_without_a_copy(tmp_path, monkeypatch):
    (tmp_path / "oversized_scenes.py").write_text(SCENE_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(source_function, "call_in_worker", operator.call)  # for tracemalloc
    scenario = load_scenario(None, {"data.source": "oversized_scenes:load_images"})

    def require_refusal():
        with pytest.raises(InputError, match="item 0: 8200 x 8200 pixels is outside the limit"):
            load_dataset(scenario)

    assert measure_peak_bytes(require_refusal) < 8200**2 / 2


@pytest.mark.parametrize(("save_arrays", "order"), [(np.savez, "F"), (np.savez_compressed, "C")])
def test_npz_may_exceed_the_memory(tmp_path, monkeypatch, save_arrays, order):
    images = np.random.default_rng(0).integers(0, 256, (60, 256, 256, 3), np.uint8)
    path, limit_bytes = tmp_path / "images.npz", images.nbytes // 2
    save_arrays(path, images=np.asarray(images, order=order), labels=np.arange(len(images)) % 2)
    monkeypatch.setattr(large_arrays, "CHUNK_BYTES", 2**19)
    emulate_cgroup(monkeypatch, tmp_path, {"memory.max": limit_bytes})

    def compare_images():
        with open_source(path, None) as listing:
            for reader, image in zip(listing.readers, images, strict=True):
                assert np.array_equal(reader.read_image().pixels, image)

    assert measure_peak_bytes(compare_images) < limit_bytes
