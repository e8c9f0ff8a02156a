"use strict";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const MAP = { width: 1110, height: 340, left: 36, top: 18, maxCellWidth: 64, maxCellHeight: 24 };

// The byte counters of the previous refresh, by transfer attempt.
let previousSamples = new Map();

/** Strings become text nodes, so names and filters are never parsed as markup. */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatBytes(byteCount) {
  for (const [unit, size] of [["TB", 1e12], ["GB", 1e9], ["MB", 1e6], ["kB", 1e3]]) {
    if (byteCount >= size) return `${(byteCount / size).toFixed(1)} ${unit}`;
  }
  return `${Math.round(byteCount)} B`;
}

const formatCount = (count) => count.toLocaleString("en-US");
const sumField = (items, field) => items.reduce((total, item) => total + item[field], 0);

function renderBar(...fractions) {
  const segments = fractions.map((fraction) => {
    const segment = createElement("div");
    segment.style.width = `${100 * (fraction || 0)}%`;
    return segment;
  });
  return createElement("div", "bar", ...segments);
}

function renderSummary({ nodes, pin_count, under_replicated_bytes, lost_row_count, unavailable_row_count }) {
  const liveCount = sumField(nodes, "is_alive");
  return [
    ["Live nodes", `${liveCount} of ${nodes.length}`, liveCount < nodes.length],
    ["Memory used", formatBytes(sumField(nodes, "used_bytes"))],
    ["Memory reserved", formatBytes(sumField(nodes, "reserved_bytes"))],
    ["Memory budget", formatBytes(sumField(nodes, "budget_bytes"))],
    ["Under-replicated", formatBytes(under_replicated_bytes), under_replicated_bytes > 0],
    ["Pins", formatCount(pin_count)],
    ...[["Lost rows", lost_row_count], ["Rows on unreachable nodes", unavailable_row_count]]
      .filter(([, count]) => count).map(([label, count]) => [label, formatCount(count), true]),
  ].map(([label, value, isAlert]) =>
    createElement("div", isAlert ? "panel alert" : "panel",
      createElement("dt", "", label), createElement("dd", "", value)));
}

function renderNode(node) {
  const usage = `${formatBytes(node.used_bytes)} / ${formatBytes(node.budget_bytes)}`;
  const panel = createElement("div", node.is_alive ? "panel" : "panel alert",
    createElement("div", "spread",
      `Node ${node.node}`, createElement("span", "muted", node.is_draining ? "draining" : "")),
    renderBar(node.used_bytes / node.budget_bytes, node.reserved_bytes / node.budget_bytes),
    createElement("div", "muted", node.is_alive ? usage : "unreachable"));
  panel.title = `Failure domain ${node.failure_domain}, ${formatBytes(node.reserved_bytes)} reserved`;
  return panel;
}

function renderArrays(arrays) {
  if (!arrays.length) return createElement("span", "muted", "No arrays that you can read.");
  const renderRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "",
    renderRow("th", ["Name", "Rows", "Lost rows", "Logical size", "Stored size", "Shards", "Replicas"]),
    ...arrays.map((array) => renderRow("td", [
      array.name, formatCount(array.row_count), formatCount(array.lost_row_count),
      formatBytes(array.logical_bytes), formatBytes(array.stored_bytes), array.shard_count, array.replicas,
    ])));
}

const getFlowKey = (sender, receiver) => `${sender}:${receiver}`;
const getAttemptKey = (transfer) => `${transfer.id}/${transfer.attempt}`;

function sampleFlows(transfer) {
  const entries = transfer.flows.map((flow) => [getFlowKey(flow.sender, flow.receiver), flow.wire_bytes]);
  return { time: performance.now(), bytes: new Map(entries) };
}

/** Return the bytes per second of each flow between two samples. */
function computeRates(sample, previous) {
  const seconds = (sample.time - previous.time) / 1000;
  return new Map([...sample.bytes].map(([key, byteCount]) =>
    [key, Math.max(0, byteCount - (previous.bytes.get(key) ?? 0)) / seconds]));
}

/** A canvas, because a transfer between large clusters has too many cells for a table. */
function renderFlowMap(flows, values, formatValue) {
  const listNodes = (role) => [...new Set(flows.map((flow) => flow[role]))].sort((a, b) => a - b);
  const senders = listNodes("sender");
  const receivers = listNodes("receiver");
  const cellWidth = Math.min(MAP.maxCellWidth, MAP.width / senders.length);
  const cellHeight = Math.min(MAP.maxCellHeight, MAP.height / receivers.length);
  const columns = new Map(senders.map((node, index) => [node, MAP.left + index * cellWidth]));
  const rows = new Map(receivers.map((node, index) => [node, MAP.top + index * cellHeight]));
  const maximum = [...values.values()].reduce((a, b) => Math.max(a, b), 0);

  const canvas = createElement("canvas");
  const [width, height] = [senders.length * cellWidth, receivers.length * cellHeight];
  canvas.width = (MAP.left + width) * devicePixelRatio;
  canvas.height = (MAP.top + height) * devicePixelRatio;
  canvas.style.width = `${MAP.left + width}px`;
  const context = canvas.getContext("2d");
  const theme = getComputedStyle(document.body);
  context.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(context, { font: "10px system-ui", textAlign: "center", textBaseline: "middle" });

  context.fillStyle = theme.getPropertyValue("--muted");
  const selectLabels = (nodes, step) => nodes.filter((_, index) => index % Math.ceil(step) === 0);
  for (const node of selectLabels(senders, 26 / cellWidth)) {
    context.fillText(node, columns.get(node) + cellWidth / 2, MAP.top / 2);
  }
  for (const node of selectLabels(receivers, 13 / cellHeight)) {
    context.fillText(node, MAP.left / 2, rows.get(node) + cellHeight / 2);
  }
  context.globalAlpha = 0.07;
  context.fillRect(MAP.left, MAP.top, width, height);

  context.fillStyle = theme.getPropertyValue("--accent");
  const gap = Math.min(cellWidth, cellHeight) > 5 ? 1 : 0;
  for (const { sender, receiver } of flows) {
    const value = values.get(getFlowKey(sender, receiver));
    context.globalAlpha = value ? 0.15 + (0.85 * value) / maximum : 0;
    context.fillRect(columns.get(sender), rows.get(receiver), cellWidth - gap, cellHeight - gap);
  }

  canvas.addEventListener("mousemove", (event) => {
    const sender = senders[Math.floor((event.offsetX - MAP.left) / cellWidth)];
    const receiver = receivers[Math.floor((event.offsetY - MAP.top) / cellHeight)];
    const value = values.get(getFlowKey(sender, receiver));
    canvas.title = value ? `Sender ${sender} → receiver ${receiver}: ${formatValue(value)}` : "";
  });
  const total = [...values.values()].reduce((a, b) => a + b, 0);
  return createElement("figure", "", canvas, createElement("figcaption", "",
    `${senders.length} senders (columns) by ${receivers.length} receivers (rows): ` +
    `${formatValue(total)} in total, at most ${formatValue(maximum)} for one pair`));
}

function renderTransfer(transfer, sample, previous) {
  const { source_cluster, source_array, name, where } = transfer.request;
  const details = [
    `ID ${transfer.id}`, `user ${transfer.owner}`, `${formatCount(transfer.row_count)} rows`,
    `${formatBytes(transfer.logical_bytes)} logical`, `${formatBytes(transfer.wire_bytes)} received`,
    ...(where ? [`where ${where}`] : []),
  ];
  const panel = createElement("div", "panel",
    createElement("div", "spread",
      createElement("strong", "", `${source_cluster} / ${source_array} → ${name}`),
      createElement("span", "", `${transfer.state}, ${Math.floor(100 * transfer.progress)}%`)),
    renderBar(transfer.progress),
    createElement("div", "muted", details.join(" · ")),
    createElement("div", "alert", transfer.error ?? ""));
  if (transfer.flows.length) {
    // A rate needs two samples, so the first refresh shows the bytes so far.
    const values = previous ? computeRates(sample, previous) : sample.bytes;
    const formatValue = (value) => formatBytes(value) + (previous ? "/s" : "");
    panel.append(renderFlowMap(transfer.flows, values, formatValue));
  }
  return panel;
}

function renderOverview({ status, arrays, transfers }) {
  document.title = `${status.cluster} · Shardwire`;
  setContent("cluster", status.cluster);
  setContent("updated", `Updated ${new Date().toLocaleTimeString()}`);
  setContent("summary", ...renderSummary(status));
  setContent("nodes", ...status.nodes.map(renderNode));
  setContent("arrays", renderArrays(arrays));

  const samples = new Map(transfers.map((transfer) => [getAttemptKey(transfer), sampleFlows(transfer)]));
  const panels = transfers.map((transfer) => {
    const key = getAttemptKey(transfer);
    return renderTransfer(transfer, samples.get(key), previousSamples.get(key));
  });
  previousSamples = samples;
  if (!panels.length) panels.push(createElement("div", "panel muted", "No live transfers."));
  setContent("transfers", ...panels);
}

async function refreshPage() {
  const banner = document.getElementById("error");
  try {
    // location.origin omits credentials in the page's URL, which fetch refuses.
    const response = await fetch(`${location.origin}/overview.json`, {
      cache: "no-store",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body = await response.json();
    if (!response.ok) throw new Error(body.message);
    renderOverview(body);
    banner.hidden = true;
  } catch (error) {
    banner.textContent = `Cannot refresh the status: ${error.message}`;
    banner.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
