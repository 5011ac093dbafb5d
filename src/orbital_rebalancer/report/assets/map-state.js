// Computes the constellation's state at a mission time from the output of map_data.py.

const RADIANS_PER_DEGREE = Math.PI / 180;

async function loadMapData() {
  const data = JSON.parse(document.getElementById("map-data").textContent);
  await Promise.all(Object.entries(data.arrays).map(async ([name, [type, text]]) => {
    data[name] = new globalThis[type + "Array"](await decompressText(text).arrayBuffer());
  }));
  return data;
}

// Returns (longitude, latitude) pairs in degrees. Unit vectors are interpolated, so that a track
// crosses the poles and the antimeridian correctly.
function interpolatePositions(data, timeS) {
  const size = 2 * data.nodeNames.length;
  const keyframe = Math.floor(timeS / data.stepS);
  const fraction = timeS / data.stepS - keyframe;
  const scale = RADIANS_PER_DEGREE / data.unitsPerDegree;
  const positions = new Float32Array(size);
  for (let index = 0; index < size; index += 2) {
    let x = 0, y = 0, z = 0;
    for (let side = 0; side < 2; side++) {
      const offset = (keyframe + side) * size + index;
      const weight = side ? fraction : 1 - fraction;
      const longitude = data.positions[offset] * scale;
      const latitude = data.positions[offset + 1] * scale;
      x += weight * Math.cos(latitude) * Math.cos(longitude);
      y += weight * Math.cos(latitude) * Math.sin(longitude);
      z += weight * Math.sin(latitude);
    }
    positions[index] = Math.atan2(y, x) / RADIANS_PER_DEGREE;
    positions[index + 1] = Math.atan2(z, Math.hypot(x, y)) / RADIANS_PER_DEGREE;
  }
  return positions;
}

function findActiveRows(starts, ends, timeS) {
  const rows = [];
  for (let row = 0; row < starts.length; row++) {
    if (starts[row] <= timeS && timeS < ends[row]) rows.push(row);
  }
  return rows;
}

function computeMapState(data, timeS) {
  const commitCount = data.epochEndsS.findLastIndex((endS) => endS <= timeS) + 1;
  const epochIndex = Math.max(Math.min(commitCount, data.epochEndsS.length - 1), 0);
  const epochStartS = data.epochEndsS[epochIndex - 1] ?? 0;
  const isSunlit = new Uint8Array(data.satelliteCount);
  for (const row of findActiveRows(data.sunlitStarts, data.sunlitEnds, timeS)) {
    isSunlit[data.sunlitSatellites[row]] = 1;
  }
  // A fault stays marked until the end of the epoch in which it ends.
  const faults = data.faults.filter(
    ([startS, durationS]) => startS <= timeS && startS + durationS >= epochStartS);
  return {
    timeS, commitCount, epochIndex, isSunlit,
    positions: interpolatePositions(data, timeS),
    links: findActiveRows(data.linkStarts, data.linkEnds, timeS),
    leaders: [data.leaders[epochIndex] ?? []].flat(),
    faultyNodes: new Set(faults.flatMap(([, , targets]) => targets)),
  };
}

// Returns the tiles per link direction, largest first. If node >= 0, only that node's links count.
function sumFlows(data, state, isCumulative, node) {
  const flows = new Map(), stop = data.flowOffsets[state.epochIndex + 1] ?? 0;
  for (let row = isCumulative ? 0 : data.flowOffsets[state.epochIndex]; row < stop; row++) {
    const source = data.flowSources[row], target = data.flowTargets[row];
    if (node >= 0 && source !== node && target !== node) continue;
    const key = source * data.nodeNames.length + target;
    if (!flows.has(key)) flows.set(key, { source, target, tileCount: 0 });
    flows.get(key).tileCount += data.flowTiles[row];
  }
  return [...flows.values()].sort((first, second) => second.tileCount - first.tileCount);
}

function describeFlows(flows, shownCount) {
  if (!flows.length) return "No flows.";
  return `${formatNumber(shownCount)} of ${formatNumber(flows.length)} flows; ` +
    `the widest is ${formatNumber(flows[0].tileCount)} tiles.`;
}

function formatNumber(value) {
  return Math.round(value).toLocaleString("en-US");
}

function describeMapState(data, state) {
  const version = data.versions.findLast(([timeS]) => timeS <= state.timeS);
  const movedCount = data.movedTileCounts[state.commitCount - 1] ?? 0;
  const pendingCount = (data.movedTileCounts[state.commitCount] ?? movedCount) - movedCount;
  return [
    "Mission time " + (data.endS < 100 ? state.timeS.toFixed(1) : formatNumber(state.timeS)) + " s",
    data.epochs.length ? "epoch " + data.epochs[state.epochIndex] : "no epoch",
    version ? "accuracy " + (100 * version[1]).toFixed(1) + "%" : "initial model",
    formatNumber(movedCount) + " tiles moved so far" +
      (pendingCount ? `, and ${formatNumber(pendingCount)} more at the end of this epoch` : ""),
    formatNumber(state.links.length) + " open links",
    formatNumber(state.isSunlit.filter((value) => !value).length) + " in eclipse",
  ].join(" · ");
}

function describeNode(data, state, node) {
  if (node >= data.satelliteCount) return data.nodeNames[node] + "\nground station";
  const percent = data.chargePercents[state.commitCount * data.satelliteCount + node];
  const light = state.isSunlit[node] ? "sunlit" : "in eclipse";
  return `${data.nodeNames[node]}\n${light}, battery ${percent}% at the last commit`;
}

