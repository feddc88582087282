// Forms whose submission shows its outcome below them.

import { createElement, createNote } from "./dom.js";

export function createField(label, tag, attributes, ...children) {
  return createElement("label", {}, createNote(label), createElement(tag, attributes, children));
}

/**
 * Returns a form whose `run` gets its values, a function that shows content below it, and a signal
 * that the next submission aborts.
 */
export function createForm(id, fields, buttonLabel, run) {
  const button = createElement("button", { type: "submit" }, buttonLabel);
  const form = createElement("form", { id, class: "fields" }, fields, button);
  const output = createElement("div", { class: "output", role: "status" });
  let submission = new AbortController();
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    submission.abort();
    submission = new AbortController();
    const { signal } = submission;
    const show = (...content) => signal.aborted || output.replaceChildren(...content);
    show(createNote("Waiting for the cluster…"));
    try {
      await run(Object.fromEntries(new FormData(form)), show, signal);
    } catch (error) {
      show(createElement("p", { class: "warning" }, error.message));
    }
  });
  return { form, element: createElement("div", { class: "content" }, form, output) };
}
