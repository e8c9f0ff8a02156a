"use strict";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const NOTICE_DELAY_MS = 3000;
const RATE_WINDOW_SECONDS = 20;
const NO_ANSWER_MESSAGE =
  `the node at ${location.host} does not answer. It is down, unreachable or waiting for the catalog`;
const MAP = { width: 1100, height: 340, left: 36, top: 18, maxCellWidth: 64, maxCellHeight: 24 };

// The recent samples of each running transfer, oldest first, by attempt and phase.
let histories = new Map();

/** Strings become text nodes, so names and filters are never parsed as markup. */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Identify `element` among its siblings across refreshes. */
function setKey(key, element) {
  element.dataset.key = key;
  return element;
}

const isSelected = (node) => !getSelection().isCollapsed && getSelection().containsNode(node, true);

/** Update in place, because replacing or moving a node resets its selection and scroll offset. */
function updateChildren(parent, children) {
  const indexNodes = (nodes) =>
    new Map(nodes.map((node, index) => [`${node.nodeName}/${node.dataset?.key ?? index}`, node]));
  const [current, expected] = [indexNodes([...parent.childNodes]), indexNodes(children)];
  for (const [key, node] of current) if (!expected.has(key)) node.remove();
  let cursor = parent.firstChild;
  for (const [key, template] of expected) {
    const node = current.get(key) ?? template;
    if (node !== template) updateNode(node, template);
    if (node === cursor) cursor = cursor.nextSibling;
    else parent.insertBefore(node, cursor);
  }
}

function updateNode(node, template) {
  if (node instanceof Text) {
    if (node.data !== template.data && !isSelected(node)) node.data = template.data;
    return;
  }
  node.className = template.className;
  node.style.width = template.style.width;
  if (node instanceof HTMLCanvasElement) {
    const { width, height, onmousemove } = template;
    Object.assign(node, { width, height, onmousemove }).getContext("2d").drawImage(template, 0, 0);
    return;
  }
  if (node.title !== template.title) node.title = template.title;
  updateChildren(node, [...template.childNodes]);
}

function setContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createElement("div", "", ...children).childNodes]);
}

function setList(id, panels, placeholder) {
  setContent(id, ...(panels.length ? panels : [createElement("div", "panel muted", placeholder)]));
}

/** `children` maps keys to elements or strings. Falsy values are omitted. */
function renderGroup(className, children) {
  return createElement("div", className, ...Object.entries(children).filter(([, child]) => child)
    .map(([key, child]) => setKey(key, child instanceof Node ? child : createElement("span", "", child))));
}

function formatDuration(seconds) {
  if (seconds < 1) return `${seconds.toFixed(2)} s`;
  const total = Math.round(seconds);
  if (total < 60) return `${total} s`;
  if (total < 3600) return `${Math.floor(total / 60)} min ${total % 60} s`;
  return `${Math.floor(total / 3600)} h ${Math.floor(total / 60) % 60} min`;
}

function formatBytes(byteCount) {
  for (const [unit, size] of [["TB", 1e12], ["GB", 1e9], ["MB", 1e6], ["kB", 1e3]]) {
    if (byteCount >= size) return `${(byteCount / size).toFixed(1)} ${unit}`;
  }
  return `${Math.round(byteCount)} B`;
}

const formatCount = (count) => count.toLocaleString("en-US");
const formatRate = (bytesPerSecond) => `${formatBytes(bytesPerSecond)}/s`;
const formatPercent = (fraction) => `${Math.floor(100 * fraction)}%`;
const formatBound = (byteCount) => (byteCount ? "≤ " : "") + formatBytes(byteCount);
const sumField = (items, field) => items.reduce((total, item) => total + item[field], 0);

function renderBar(...fractions) {
  const segments = fractions.map((fraction) => {
    const segment = createElement("div");
    segment.style.width = `${100 * (fraction || 0)}%`;
    return segment;
  });
  return createElement("div", "bar", ...segments);
}

function renderSummary(status, retainedBytes, hasMoreArrays) {
  // The tagged versions of a large catalog are not read.
  const retainedLabel = hasMoreArrays ? "Held only by pins" : "Held only by pins and tags";
  const { nodes, pin_count, under_replicated_bytes, lost_row_count, unavailable_row_count } = status;
  const liveCount = sumField(nodes, "is_alive");
  return [
    ["Live nodes", `${liveCount} of ${nodes.length}`, liveCount < nodes.length],
    ["Memory used", formatBytes(sumField(nodes, "used_bytes"))],
    ["Memory reserved", formatBytes(sumField(nodes, "reserved_bytes"))],
    ["Memory budget", formatBytes(sumField(nodes, "budget_bytes"))],
    ["Under-replicated", formatBytes(under_replicated_bytes), under_replicated_bytes > 0],
    ["Pins", formatCount(pin_count)],
    ...(retainedBytes === null ? [] : [[retainedLabel, formatBound(retainedBytes)]]),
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
  const lossColumns = [["Lost rows", "lost_row_count"], ["Unreachable rows", "unavailable_row_count"]];
  const columns = [
    ["Name", "name", String],
    ["Rows", "row_count", formatCount],
    ...lossColumns.filter(([, field]) => sumField(arrays, field))
      .map((column) => [...column, formatCount, "alert"]),
    ["Logical size", "logical_bytes", formatBytes],
    ["Stored size", "stored_bytes", formatBytes],
    ["Shards", "shard_count", formatCount],
    ["Replicas", "replicas", formatCount],
  ];
  const renderRow = (array) => createElement("tr", "", ...columns.map(([label, field, format, className]) =>
    setKey(label, createElement("td", array[field] && className, format(array[field])))));
  return createElement("table", "",
    setKey("", createElement("tr", "", ...columns.map(([label]) => createElement("th", "", label)))),
    ...arrays.map((array) => setKey(array.name, renderRow(array))));
}

function renderPin({ pin, snapshot_bytes, retained_bytes }) {
  const isTransfer = pin.transfer_id !== null;
  return setKey(pin.pin_id, renderGroup("panel", {
    heading: renderGroup("spread", {
      name: createElement("strong", "", isTransfer ? `${pin.array} → ${pin.holder}` : pin.array),
      state: pin.phase ?? "local pin",
    }),
    figures: renderGroup("fields", {
      user: pin.user && `user ${pin.user}`,
      rate: pin.phase === "sending" && formatRate(pin.bytes_per_second),
      sent: isTransfer && `${formatBytes(pin.wire_bytes)} sent`,
      pinned: `${formatBytes(snapshot_bytes)} pinned`,
      retained: `${formatBound(retained_bytes)} held only by pins`,
    }),
    details: renderGroup("fields muted", {
      id: `ID ${pin.transfer_id ?? pin.pin_id}`,
      version: `version ${pin.version}`,
    }),
  }));
}

const getFlowKey = (sender, receiver) => `${sender}:${receiver}`;
const getHistoryKey = ({ id, attempt, state, phase }) => `${id}/${attempt}/${state}/${phase}`;
const getPhaseProgress = (transfer) =>
  transfer.state === "committed" ? transfer.replication_progress : transfer.progress;

/** Samples use the coordinator's clock, so a delayed response does not distort a rate. */
function extendHistory(transfer) {
  const history = histories.get(getHistoryKey(transfer)) ?? [];
  if (transfer.is_stale || (transfer.state === "streaming" && !transfer.flows.length)) return history;
  const { coordinator, flows, elapsed_seconds: seconds } = transfer;
  const isComparable = (sample) => sample.coordinator === coordinator &&
    sample.seconds < seconds && sample.seconds >= seconds - RATE_WINDOW_SECONDS;
  return [...history.filter(isComparable), {
    coordinator, flows, seconds,
    progress: getPhaseProgress(transfer),
    receivers: new Set(flows.map((flow) => flow.receiver)),
    bytes: new Map(flows.map((flow) => [getFlowKey(flow.sender, flow.receiver), flow.wire_bytes])),
  }];
}

/** Return the bytes per second of each flow since the first sample that has its receiver. */
function computeRates(history) {
  const last = history.at(-1);
  return new Map(last.flows.map(({ sender, receiver, wire_bytes }) => {
    const key = getFlowKey(sender, receiver);
    const first = history.find((sample) => sample.receivers.has(receiver));
    const byteCount = wire_bytes - (first.bytes.get(key) ?? 0);
    return [key, byteCount > 0 ? byteCount / (last.seconds - first.seconds) : 0];
  }));
}

function estimateRemainingSeconds(history) {
  const [first, last] = [history[0], history.at(-1)];
  if (!first || last.progress <= first.progress) return null;
  return ((1 - last.progress) * (last.seconds - first.seconds)) / (last.progress - first.progress);
}

/** A canvas, because a transfer between large clusters has too many cells for a table. */
function renderFlowMap(history) {
  const { flows, bytes } = history.at(-1);
  // A rate needs two samples, so the first refresh shows the bytes so far.
  const [values, formatValue] = history.length > 1 ? [computeRates(history), formatRate] : [bytes, formatBytes];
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

  canvas.onmousemove = (event) => {
    const sender = senders[Math.floor((event.offsetX - MAP.left) / cellWidth)];
    const receiver = receivers[Math.floor((event.offsetY - MAP.top) / cellHeight)];
    const value = values.get(getFlowKey(sender, receiver));
    canvas.title = value ? `Sender ${sender} → receiver ${receiver}: ${formatValue(value)}` : "";
  };
  return createElement("figure", "", createElement("div", "scroller", canvas), createElement("figcaption", "",
    `${senders.length} senders (columns) by ${receivers.length} receivers (rows): ` +
    `at most ${formatValue(maximum)} for one pair`));
}

function describeState(transfer, isRunning) {
  const { state, progress } = transfer;
  if (state === "committed") {
    return `committed, ${isRunning ? "replicating" : transfer.is_replicated ? "replicated" : "not replicated"}`;
  }
  return state === "streaming" || progress ? `${state}, ${formatPercent(progress)}` : state;
}

function renderTransfer({ status: transfer, is_running, activity }) {
  const { source_cluster, source_array, name, where } = transfer.request;
  const history = histories.get(getHistoryKey(transfer)) ?? [];
  const isStalled = transfer.is_stale || activity.startsWith("no progress");
  // While rows are staged, the rate between the destination's nodes is unknown.
  const remainingSeconds = !isStalled && transfer.phase !== "staging" && estimateRemainingSeconds(history);
  return setKey(transfer.id, renderGroup("panel", {
    heading: renderGroup("spread", {
      name: createElement("strong", "", `${source_cluster} / ${source_array} → ${name}`),
      state: describeState(transfer, is_running) + (transfer.is_stale ? " (last known)" : ""),
    }),
    bar: is_running && renderBar(transfer.progress),
    figures: renderGroup("fields", {
      rate: transfer.state === "streaming" && !isStalled && transfer.bytes_per_second > 0 &&
        formatRate(transfer.bytes_per_second),
      elapsed: `${formatDuration(transfer.elapsed_seconds)} elapsed`,
      remaining: remainingSeconds && `about ${formatDuration(Math.ceil(remainingSeconds))} left`,
      activity: activity && createElement("span", isStalled ? "alert long-text" : "",
        activity[0].toUpperCase() + activity.slice(1)),
      error: transfer.error && createElement("span", "alert long-text", transfer.error),
    }),
    details: renderGroup("fields muted", {
      id: `ID ${transfer.id}`,
      user: `user ${transfer.owner}`,
      start: `started ${new Date(1000 * transfer.start_time).toLocaleString()}`,
      rows: (transfer.row_count || transfer.state === "committed") && `${formatCount(transfer.row_count)} rows`,
      reused: transfer.reused_row_count && `${formatCount(transfer.reused_row_count)} reused`,
      logical: transfer.logical_bytes && `${formatBytes(transfer.logical_bytes)} logical`,
      received: `${formatBytes(transfer.wire_bytes)} received`,
    }),
    filter: where && createElement("div", "muted long-text", `where ${where}`),
    map: [null, "staging"].includes(transfer.phase) && history.at(-1)?.flows.length && renderFlowMap(history),
  }));
}

function renderOverview({ status, arrays, transfers, pins, retained_bytes, has_more_arrays }) {
  document.title = `${status.cluster} · Shardwire`;
  document.querySelector("main").hidden = false;
  document.getElementById("outbound").hidden = pins === null;
  const selectionNote = getSelection().isCollapsed ? "" : ", except selected text";
  document.getElementById("updated").textContent = `Updated ${new Date().toLocaleTimeString()}${selectionNote}`;
  setContent("cluster", status.cluster);
  setContent("summary", ...renderSummary(status, retained_bytes, has_more_arrays));
  setContent("nodes", ...status.nodes.map(renderNode));
  setContent("arrays", renderArrays(arrays));
  document.getElementById("more-arrays").hidden = !has_more_arrays;

  const running = transfers.filter((transfer) => transfer.is_running);
  const finished = transfers.filter((transfer) => !transfer.is_running);
  histories = new Map(running.map(({ status }) => [getHistoryKey(status), extendHistory(status)]));
  setList("transfers", running.map(renderTransfer), "No running transfers into this cluster.");
  setList("finished", finished.map(renderTransfer), "No recent transfers.");
  setList("pins", (pins ?? []).map(renderPin), "No outgoing transfers or pins.");
}

function showNotice(text) {
  setContent("error", text);
  if (document.querySelector("main").hidden) setContent("updated");
  document.getElementById("error").hidden = !text;
}

async function fetchOverview() {
  // location.origin omits credentials in the page's URL, which fetch refuses.
  const response = await fetch(`${location.origin}/overview.json`, {
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => {
    throw new Error(NO_ANSWER_MESSAGE);
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function refreshPage() {
  const reportFailure = (cause) => showNotice(`The status is not current: ${cause}.`);
  // A notice that is already shown may have a more specific cause.
  const timer = document.getElementById("error").hidden &&
    setTimeout(reportFailure, NOTICE_DELAY_MS, NO_ANSWER_MESSAGE);
  try {
    renderOverview(await fetchOverview());
    showNotice("");
  } catch (error) {
    reportFailure(error.message);
  }
  clearTimeout(timer);
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
