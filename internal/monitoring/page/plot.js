// Draws time series as SVG.

export const historyMs = 5 * 60 * 1000;

const minSpanMs = 60 * 1000;
const tickCount = 4;
const area = { left: 46, right: 590, top: 10, bottom: 150 };

export function formatNumber(value) {
  return value?.toLocaleString("en-US", value < 100 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 }) ?? "–";
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

// Returns the lowest of 1, 2, 5, 10, 20, ... times a power of ten that is at least value.
function roundStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= value);
}

function createAxes(step, spanMs) {
  return Array.from({ length: tickCount + 1 }, (_, index) => {
    const y = area.bottom + ((area.top - area.bottom) * index) / tickCount;
    const x = area.right + ((area.left - area.right) * index) / tickCount;
    const timeLabel = index === 0 ? "now" : `−${(spanMs * index) / tickCount / 1000} s`;
    return [
      createShape("line", { x1: area.left, x2: area.right, y1: y, y2: y }),
      createShape("text", { x: area.left - 6, y: y + 4, "text-anchor": "end" }, (step * index).toLocaleString("en-US", { notation: "compact" })),
      createShape("text", { x, y: area.bottom + 16, "text-anchor": index === 0 ? "end" : "middle" }, timeLabel),
    ];
  }).flat();
}

// Draws the field of samples that each of series names. A missing value leaves a gap.
export function drawPlot(container, samples, series) {
  const endTime = samples.at(-1).time;
  const spanMs = Math.max(1, Math.ceil((endTime - samples[0].time) / minSpanMs)) * minSpanMs;
  const maxValue = Math.max(...samples.flatMap((sample) => series.map(({ name }) => sample[name] ?? 0)));
  const step = roundStep((maxValue || tickCount) / tickCount);
  const formatPoint = (time, value) =>
    `${area.right + ((area.left - area.right) * (endTime - time)) / spanMs} ${area.bottom + ((area.top - area.bottom) * value) / (step * tickCount)}`;

  const legend = Object.assign(document.createElement("div"), { className: "legend" });
  const svg = createShape("svg", { viewBox: "0 0 600 172", "aria-hidden": true }, ...createAxes(step, spanMs));
  for (const { name, className } of series) {
    const hasValue = (sample) => typeof sample?.[name] === "number";
    const commands = samples.map((sample, index) =>
      hasValue(sample) ? `${hasValue(samples[index - 1]) ? "L" : "M"}${formatPoint(sample.time, sample[name])}h0` : "");
    svg.append(createShape("path", { class: className, d: commands.join("") }));
    legend.append(Object.assign(document.createElement("span"), { className, textContent: `${name} ${formatNumber(samples.at(-1)[name])}` }));
  }
  container.replaceChildren(legend, svg);
}
