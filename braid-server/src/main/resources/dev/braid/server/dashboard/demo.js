// The buttons that kill and start workers. Only the listener of `braid demo` has their routes.

import { formatPath, postJson } from "./api.js";
import { createElement, getElement, setMessage } from "./dom.js";

export function createWorkerButton(worker) {
  const [action, label, color] = worker.isLost ? ["start", "Start", "healthy"] : ["kill", "kill -9", "critical"];
  const button = createElement(
    "button",
    { type: "button", className: color, ariaLabel: `${action} ${worker.id}` },
    label,
  );
  button.addEventListener("click", async () => {
    button.disabled = true;
    setMessage(getElement("action-error"), "");
    try {
      await postJson(formatPath("demo", "workers", worker.id, action));
    } catch (failure) {
      setMessage(getElement("action-error"), `Cannot ${action} ${worker.id}: ${failure.message}`);
      button.disabled = false;
    }
  });
  return button;
}
