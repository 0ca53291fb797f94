// A time series chart with a headline value. It shows the sample under the pointer, or the newest.

import { createElement, createSpan, createSvgElement } from "./dom.js";
import { formatClockTime } from "./format.js";

const HEIGHT = 104;
const LEFT_MARGIN = 48;
const TOP_MARGIN = 8;
const BOTTOM_MARGIN = 18;

export class Chart {
  #definition;
  #headline = createElement("div", { className: "headline" });
  #plot = createSvgElement("svg", { height: HEIGHT, role: "img" });
  #data = null;
  #pointerX = null;

  /** `definition` has a title, a unit, `format`, `minimumTop`, and series of field, color and label. */
  constructor(definition) {
    this.#definition = definition;
    this.footer = createElement("div", { className: "footer hint" });
    const title = createElement("h2", {}, definition.title);
    this.element = createElement("section", { className: "panel" }, title, this.#headline, this.#plot, this.footer);
    this.#plot.setAttribute("aria-label", `${definition.title} over time`);
    this.#plot.addEventListener("pointermove", (event) =>
      this.#setPointer(event.clientX - this.#plot.getBoundingClientRect().left),
    );
    this.#plot.addEventListener("pointerleave", () => this.#setPointer(null));
  }

  /** `data` has `samples`, the period from `startMillis` to `endMillis`, and shaded `intervals`. */
  setData(data) {
    this.#data = data;
    this.#render();
  }

  #setPointer(pointerX) {
    this.#pointerX = pointerX;
    if (this.#data !== null) {
      this.#render();
    }
  }

  #render() {
    const { samples, intervals } = this.#data;
    const scale = this.#createScale();
    const sample = this.#selectSample(scale);
    const markerX = scale.getX(sample.time_ms);
    this.#plot.replaceChildren(
      ...intervals.map((interval) => createBand(interval, scale)),
      ...this.#createAxes(scale),
      ...this.#definition.series.toReversed().flatMap((series) => createCurves(samples, series, scale)),
      createSvgElement("path", { class: "marker", d: this.#pointerX === null ? "" : `M${markerX} 0V${scale.getY(0)}` }),
    );
    this.#renderHeadline(sample);
  }

  #createScale() {
    const { samples, startMillis, endMillis } = this.#data;
    const values = samples.flatMap((sample) => this.#definition.series.map(({ field }) => sample[field]));
    const top = roundUp(Math.max(this.#definition.minimumTop, ...values));
    const width = this.#plot.clientWidth;
    return {
      top,
      width,
      getX: (millis) =>
        LEFT_MARGIN +
        (width - LEFT_MARGIN) * Math.min(1, Math.max(0, (millis - startMillis) / (endMillis - startMillis))),
      getY: (value) => TOP_MARGIN + (HEIGHT - TOP_MARGIN - BOTTOM_MARGIN) * (1 - value / top),
    };
  }

  #selectSample(scale) {
    const getDistance = (sample) => Math.abs(scale.getX(sample.time_ms) - (this.#pointerX ?? scale.width));
    return this.#data.samples.reduce((best, sample) => (getDistance(sample) <= getDistance(best) ? sample : best));
  }

  #createAxes(scale) {
    const createText = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
    return [
      ...[0, scale.top / 2, scale.top].flatMap((value) => [
        createSvgElement("path", { class: "grid", d: `M${LEFT_MARGIN} ${scale.getY(value)}H${scale.width}` }),
        createText(LEFT_MARGIN - 6, scale.getY(value) + 3, "end", this.#definition.format(value)),
      ]),
      createText(LEFT_MARGIN, HEIGHT - 3, "start", formatClockTime(this.#data.startMillis)),
      createText(scale.width, HEIGHT - 3, "end", formatClockTime(this.#data.endMillis)),
    ];
  }

  #renderHeadline(sample) {
    const { series, format } = this.#definition;
    this.#headline.replaceChildren(
      ...series.map(({ field, color, label }) =>
        createSpan(color, createElement("strong", {}, format(sample[field])), createSpan("hint", label)),
      ),
      createSpan("hint time", this.#pointerX === null ? "" : formatClockTime(sample.time_ms)),
    );
  }
}

function createBand({ startMillis, endMillis }, scale) {
  const x = scale.getX(startMillis);
  const width = Math.max(2, scale.getX(endMillis) - x);
  return createSvgElement("rect", { class: "band", x, y: TOP_MARGIN, width, height: scale.getY(0) - TOP_MARGIN });
}

/** Returns a line and an area for each run of known values, so an unknown value leaves a gap. */
function createCurves(samples, { field, color }, scale) {
  const runs = [[]];
  for (const sample of samples) {
    if (sample[field] === null) {
      runs.push([]);
    } else {
      runs.at(-1).push([scale.getX(sample.time_ms).toFixed(1), scale.getY(sample[field]).toFixed(1)]);
    }
  }
  return runs
    .filter((points) => points.length > 0)
    .flatMap((points) => {
      const line = `M${points.join("L")}h0`;
      return [
        createSvgElement("path", { class: `area ${color}`, d: `${line}V${scale.getY(0)}H${points[0][0]}Z` }),
        createSvgElement("path", { class: `line ${color}`, d: line }),
      ];
    });
}

/** Returns a round number that is at least `value`, and whose half is round too. */
function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 1.6, 2, 3, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}
