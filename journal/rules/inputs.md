# The rules of the input readers

These are the detailed rules at commit 1e7ce313, which [the manual omits](../manual.md). Where the code or a later entry differs, that is right.

## Sources

| `data.source` | Contents |
|---|---|
| `"synthetic"` | 10,000 procedural RGB images under EuroSAT's class names. They converge faster than real imagery: use them for trials, not results. |
| A directory or zip | `CLASS/IMAGE`, with any subdirectories below `CLASS`. If a class has several that are not dates, numbered scenes (`scene_1`) or splits, they could be the classes, so set `data.class_depth`. |
| A `.npz` file | The arrays `images[image, row, column, band]`, `labels[image]` and optionally `class_names`. The band axis may also be second or absent. Labels are whole numbers, strings or one-hot rows. Negative labels are refused, unless the two classes are -1 and 1. A notice names any further array, which is not used. Nothing is unpickled. |
| `"package.module:name"` | A function that yields the images. |

The reference data set is the zip of EuroSAT RGB (Helber, Bischke, Dengel and Borth, IEEE JSTARS 2019; MIT
licence, Copernicus Sentinel terms): 27,000 images of 64 × 64 pixels in 10 classes.

Classes are numbered in name order; numeric names sort by value. In directories and zips:

- Wrapper directories (`EuroSAT/2750/`) and hidden entries (`.*`, `__MACOSX`, `@eaDir`) are ignored.
- Split directories (`train/`, `test_set/`, `fold1/`) are merged and split again. `train/SeaLake` and
  `test/sea_lake` are one class.
- Empty class directories, unlabelled images and other files are skipped, with a notice. A corrupt image exits 2.
- A tree is refused if its class directories are ambiguous. Examples are `REGION/CLASS`, a second copy of
  the classes, `images/CLASS` beside `docs/`, splits whose classes lie at different levels, `CLASS/masks`, and
  files that are named like the bands or masks of one image. Set `data.class_depth` to the
  level of the class directories, counting any wrappers. For `REGION/CLASS/IMAGE` it is 2.
- With `data.class_depth`, splits are merged in the same way, and `unlabeled` is skipped. Every other name at that level
  is a class, even `test`. Two cases are refused: two spellings that are neither siblings nor in different splits (`east/SeaLake`,
  `west/sea_lake`), and a split whose only directory may be a class that no other split has (`test/unknown`).

## Formats and bands

JPEG, PNG, TIFF and GeoTIFF, BMP, GIF, WebP, PPM, PGM and JPEG 2000 are read at full depth, as are `.npy`
arrays in a source without other images. Sizes may be mixed, palettes are expanded, and grayscale becomes
RGB if any image is RGB. Other differences in band count, bit depth, or any band's declared scale and offset (also in `.aux.xml`) are errors.
With `data.bands`, only images of 1, 3 and 4 bands may be mixed: they are read as grayscale, RGB and RGB with a fourth band.
A scale or offset that all images share is not applied, because the normalization below would remove it. Images that declare none must
have one unit. A difference is detected only from 100-fold: between integer and floating-point images, or if at least a tenth of the images
are normalized (within ±2) and the others ten times above all of those. The latter also needs two classes with both kinds, or whole numbers in all of the others.
A class is also refused if its values are ten times smaller than another's, and lie on a uniform grid that is 90 times finer in the same band.
These tests cannot find every mixture, because a dark scene and an image in a larger unit can have the same values.
An EXIF or TIFF orientation tag is applied, and WhiteIsZero is inverted, so an image is read as a viewer shows it. Georeferencing is ignored.

| In the file | Result |
|---|---|
| Several TIFF pages of one size | Each page is a band. Overviews are ignored. |
| Three unnamed axes | The band axis is the first or last, whichever differs from the other two. |
| A band marked as alpha | It is dropped, unless it varies like image data: GDAL marks a near-infrared band as alpha. A notice says what was done. |
| GDAL's no-data value, `NODATA_VALUES` or mask, also in `.aux.xml`, `.msk` or the end of a JPEG file; 0 in an alpha band of one or two values | No-data. |
| A big-endian TIFF file of 24-bit integers | Refused, since GDAL writes their bytes in reverse order. |
| NaN, a magnitude from 10³⁰, or -9999, -32767, -32768 or -99999 far below the rest of its band | No-data, even if undeclared. |
| LERC compression with NaN pixels | Refused. |

1. The `data.bands` of each image are averaged to a square of 1.25 × `tile_size` pixels with Pillow's `BOX` filter, which gives
   each source pixel wholly to one result. An area of no-data gets its band's mean, and an image without data is skipped.
2. If the images are not 8-bit, each band's 0.5th to 99.5th percentile is mapped to 0..255.
3. Models see `(x - mean[band]) / deviation`, with one deviation pooled over the bands.

These statistics come from the training split, and are saved with the model for `predict`.

## Tables

Manifests, label counts, contacts, sunlight and overrides, faults and
moves are CSV or `.xlsx` tables. `validate` reads them all. These give the
same result as a clean file:

- UTF-8 with a byte order mark, any line ends, and commas, semicolons, tabs or `|` between cells.
- A workbook in which one visible sheet has the columns. A sheet of notes without any number does not count. Strict Open XML is read too.
- Up to 50 title lines, empty rows, repeated headers, a last `Total` row, and `#` comment lines.
  Quote a name such as `"#1"`. In a workbook, a row of several cells that starts with `#1` is refused as ambiguous.
- Columns in any order, case and punctuation (`Start (s)` is `start_s`), and names in another case.
- An unnamed index or satellite column, and a `Total`, `Notes`, `Comments`, `Remarks` or `Description` column.
- `NA`, `NaN` or `NULL` for an empty cell. A row that ends before a column is an error.
- Decimal commas, exponents and thousands separators.
- Another unit in the header, as in `Rate (Mbps)`, `start_min` or `Battery [kWh]`:

| Column suffix | Units |
|---|---|
| `_s` | `ms`, `s`, `sec`, `min`, `h` |
| `_bps` | Bits: `bps`, `bit/s`. Bytes: `Bps`, `B/s`, `byte/s`. Prefixes `k` to `T` and `Ki` to `Ti`. |
| `_bytes` | `B`, `byte`, `bit`, with the same prefixes |
| `_w`, `_wh` | `mW`, `W`, `kW`; `mWh`, `Wh`, `kWh` |

In a comma-separated file, a point is the decimal mark and the count `"2,000"` means 2000. With any other
delimiter, the first unambiguous number in a column of numbers, such as `0,5`, sets the decimal mark. If there is no such number,
`2.000` is refused as ambiguous. A count is an integer, so `120.250` is unambiguous and means 120,250: round computed counts before you save them.

A second column for the same value, such as `Rate (Mbps)` beside `rate_bps`, is refused if the two differ by more than rounding, or if only the second has a value.
Rounding includes that of float32. Unless it is a timestamp, a zero in the first column has that column's finest precision, and is exact if the column has only `0` or `0.0`.

A number in a workbook is read to the 15 digits that Excel displays, and a formula gives its saved value.
Libraries such as XlsxWriter and openpyxl save formulas without calculating them. Such a formula is refused
with its cell address, whatever value was saved with it; recalculate and save the workbook in a spreadsheet program.
An error value such as `#REF!` is refused too, and so is a value that is merged over several cells.

Output tables are UTF-8 with commas and decimal points. A name that starts with `=`, `+`, `-`, `#` or
`@` gets a leading apostrophe, so that a spreadsheet does not evaluate it. The table reader and the Python API
remove it.

## Orbits

Walker delta orbits are circular and unperturbed, with a radius of 6,371 km plus `altitude_km`.

`elements` is TLE, or OMM as JSON, CSV, XML or KVN, recognized by content. All are propagated with
SGP4. Mission time 0 is `start_time`, or else the newest epoch in the file.
examples/oneweb.toml is a complete scenario.

| Input | Result |
|---|---|
| TLE without name lines, padding or checksums; Alpha-5, long or quoted catalogue numbers | Accepted. An unnamed satellite is named by its number. |
| OMM epoch without a zone, with a day of the year, or in a leap second | Accepted, as UTC. |
| OMM with lower-case keywords or values, `SEMI_MAJOR_AXIS` in place of `MEAN_MOTION`, or no TLE parameters | Accepted. Without `BSTAR` there is no drag. The drag term under another name, such as `B*`, is refused. CSV needs `MEAN_MOTION`. |
| An NDM document that also holds other kinds of message | Only its OMMs are read. |
| Collapsed or non-breaking spaces, a wrong checksum, an epoch without a time, a theory other than SGP4, a frame other than TEME, a center other than the Earth | Refused, with the line, row or entry. |
| One catalogue number several times | The element set nearest to mission time 0 is used, with a notice. |
| One name for several satellites | The catalogue number is appended: `FREGAT R/B (100500)`. |
| An epoch over 30 days from `start_time` | Used, with a notice. |
| SGP4 fails before `training.horizon_s` plus two periods | The satellite is skipped, with a notice. It is an error if `contacts` names it. |

Satellites whose orbit normals are within 2.5° of a plane's first satellite count as one plane.

## Computed contacts

Terminals are reassigned every 10 s, starting 900 s before mission time 0, so the mesh is
established when the run starts.

- An inter-satellite link opens between free terminals, nearest first. It carries data after
  `setup_s`, and closes at the last step at which it is within `max_range_km` and clears the Earth
  by 80 km. With `max_contact_s` it also closes after that much data time, and its terminals need
  `setup_s` again. The links do not all expire at the same time.
- A station takes its `terminal_count` nearest satellites above `min_elevation_deg` in the same
  way, with no set-up time. Ground links do not use inter-satellite terminals. They run at
  `ground.rate_bps` down and `ground.uplink_rate_bps` up.
- The rate falls linearly with the range, and a contact gets the mean rate over its duration. A long
  link is a sequence of back-to-back contacts of 300 to 600 s. If `training.model_bytes` takes over 300 s on a downlink, or on an
  inter-satellite link of constant rate, they last four to eight times as long as that, but at most a day.
  A `training.update_bits` above 16 multiplies that size by `update_bits / 16`.
- A contact gets the light time of its largest range, rounded up by at most 1 µs.

Without `max_contact_s`, a link that stays in range is never released, so the mesh stabilizes over the
first orbit.

### Rings

With `links.pattern = "rings"`, each satellite has three terminals, and `links.terminal_count` is unused.
Two terminals link to the satellites ahead and behind in the same plane. The third links to the nearest
free terminal. Of its links to other planes, a random share of `links.cross_plane_share` carries data, and
the seed decides which. The limits above still apply, so a ring exists only if neighbours are within
`max_range_km` and in sight of each other.

## Contact plan files

| | CSV | ION | HDTN |
|---|---|---|---|
| Suffix (with any other, the content decides) | `.csv`, `.xlsx` | `.ionrc`, `.rc` | `.json` |
| Direction | full duplex | one-way | one-way |
| Rate | bit/s | byte/s | bit/s; the deprecated `rate` is Mbit/s |
| Rate from target to source | `reverse_rate_bps`, else the same | its own contact | its own contact |
| One-way light time, else 0 | `light_s` | `a range` | `owlt` |
| Rate 0 | no data | no data | unlimited, simulated as 10¹² bit/s |
| End before start, or a node linked to itself | error | skipped | skipped |

```csv
source,target,start_s,end_s,rate_bps
gs0,sat0,0,400,1e9
sat0,sat1,120,330,1.5e9
```

- Ids that `ground.nodes` lists are stations. So are those that start with `gs`, except satellites of
  `elements` and of the series GSAT, GStar and GSSAP. Ids ignore case and spaces. In a CSV, `1` and `1.0` are one node,
  unless the file also has an id such as `1.1`.
- ION and HDTN ids are numbers, so those plans need `ground.nodes`, for example `nodes = [10, 20]`. An ION
  id may also have the form `ALLOCATOR.NODE`, which needs quotes: `nodes = ["7.10"]`.
- A plan replaces the `[links]` keys, and the stations and rates of `[ground]`. A satellite that another
  table names needs at least one contact.
- When the ground leads, the model may go up in stripes over several contacts, but an update must
  come down within one. The ground cannot lead if all uplinks together cannot carry the model, each within
  `training.max_contact_wait_s`. For the slow links of most ION and HDTN samples, lower `training.model_bytes` and `data.tile_bytes`.
- The plan's largest light time is added to `training.max_contact_wait_s`.
- Two CSV rows that differ only in the order of their ends are one contact. Overlapping or adjacent contacts of one pair at one rate
  are merged. Where rates or light times differ, the highest applies, with a notice.
- Contacts that carry no data, end before time 0 or join two stations are skipped, with a notice.
- As in ionadmin, `add` is `a` and `quit` is `q`. An ION plan ends at `q`. Each relative `@` command adds to the reference time, and `@ 0` resets it. Mission time 0 is `start_time` if that is
  set. Otherwise it is the newest epoch of `elements`, or the earliest absolute time in the file, ranges included.
- ION's non-zero confidences are ignored. `c contact`, `d contact` and `d range` are refused.
- An ION contact gets the largest light time of the ranges that overlap it. If none does, it gets the
  largest between its nodes at any time, with a notice.
- HDTN times are seconds from mission time 0, and notices count its entries from 0.

To write a plan:

The suffix or `--format` selects the format. The command prints the value of `ground.nodes` that reads the file back.
ION and HDTN get node numbers from 1, satellites first, unless the ids are already numbers. ION comments
and HDTN's `nodeNames` key give each number's name. Both formats hold whole numbers, so contacts are
shortened to whole seconds, rates are rounded down, and light times to the nearest second. In ION, adjacent
contacts are written 1 s apart, because versions before 4.1.4 would ignore the later one. CSV keeps every value exactly, but cannot hold one-way contacts.
