"""Clustered images, and the regions that the tiles of a placement come from."""

import numpy as np
import pytest
from PIL import Image

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.appearance import measure_correlation, sort_by_appearance
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.placement import place_tiles
from orbital_rebalancer.datasets.regions import measure_regions

pytestmark = pytest.mark.usefixtures("cache_directory")
COLORS = np.array([[40, 40, 40], [200, 60, 60], [60, 60, 200], [220, 220, 220]])


def draw_images(color_indices):
    noise = np.random.default_rng(0).integers(-9, 10, (len(color_indices), 20, 20, 3))
    noise *= 1 + color_indices[:, None, None, None] // 2
    return (COLORS[color_indices][:, None, None] + noise).astype(np.uint8)


def load_placement(scenario):
    world = build_world(scenario)
    dataset, counts = place_tiles(scenario, load_dataset(scenario), world)
    archive = TileArchive(dataset, counts, scenario, world)
    return archive, measure_regions(scenario.data, dataset, counts, world)


def measure_plane_spread(archive):
    """Return the deviation between the mean colors of the four planes' tiles of class 0."""
    tiles = archive.render_records(0, archive.class_offsets[1])[:, : archive.spec.pixel_byte_count]
    return tiles.reshape(4, -1, 3).mean(1).std(0).mean()


@pytest.mark.parametrize("cluster_count", [1, 3, 7, 60])
def test_every_image_is_in_one_cluster(cluster_count):
    order = sort_by_appearance(draw_images(np.arange(50) % 4), cluster_count)
    assert sorted(order) == list(range(50))


def test_a_cluster_has_similar_images():
    color_indices = np.random.default_rng(1).permutation(100) % 2 * 3
    clusters = color_indices[sort_by_appearance(draw_images(color_indices), 2)].reshape(2, -1)
    assert not np.ptp(clusters, axis=1).any()


def test_only_groups_of_similar_images_are_correlated():
    color_indices = np.arange(400) % 4
    images = draw_images(color_indices)
    assert measure_correlation(images, color_indices) > 0.3
    assert abs(measure_correlation(images, np.arange(400) // 20)) < 0.06
    assert measure_correlation(np.zeros_like(images), color_indices) == 0


def test_clustered_planes_see_different_images(build_scenario):
    settings = {"source": "synthetic", "skew": "iid", "tiles_per_satellite": 1000}
    (separate, no_regions), (clustered, regions) = (
        load_placement(build_scenario(**settings, plane_images=value))
        for value in (True, "clustered")
    )
    assert measure_plane_spread(clustered) > 5 * measure_plane_spread(separate)
    assert no_regions is None
    assert regions.correlation > 0.3
    expected = [(index, label, index // 5, 100) for label in range(10) for index in range(20)]
    assert regions.rows == expected


@pytest.mark.parametrize("column", ["region", "satellite", None])
def test_a_manifest_has_regions_only_if_their_images_differ(build_scenario, tmp_path, column):
    color_indices, lines = (
        np.arange(400) % 4,
        ["path,label,satellite" + ",region" * (column != "satellite")],
    )
    for index, image in enumerate(draw_images(color_indices)):
        Image.fromarray(image).save(tmp_path / f"{index}.png")
        color, other = color_indices[index], index // 8 % 4
        plane = color if column == "satellite" else other
        region = {"region": f",zone {color}", "satellite": "", None: f",zone {other}"}[column]
        lines.append(f"{index}.png,{'AB'[index // 4 % 2]},sat{5 * plane}{region}")
    (tmp_path / "manifest.csv").write_text("\n".join(lines))
    archive, regions = load_placement(
        build_scenario(source=tmp_path, manifest=str(tmp_path / "manifest.csv"))
    )
    if column is None:
        assert regions is None
        return
    counts = np.zeros((20, 2, regions.region_count), int)
    for *cell, count in regions.rows:
        counts[*cell] = count
    assert np.array_equal(counts.sum(2), archive.label_counts)
    assert np.count_nonzero(counts[0, 0]) == (4 if column == "region" else 1)
