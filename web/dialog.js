// Asks before anything is changed, and says so if the change fails.

import { html, show } from "./html.js";

// The values of the fields in `body` if the user agreed, or else null. Without `verb` there is nothing to agree to.
export function ask(title, body, verb) {
  const dialog = document.getElementById("dialog");
  dialog.replaceChildren();
  // Enter in a field presses the first button that submits, so that must not be Cancel.
  show(dialog, html`<form method="dialog"><h2>${title}</h2>${body}
    <footer><button type="button">${verb ? "Cancel" : "Close"}</button>${verb && html`<button class="primary" value="yes">${verb}</button>`}</footer></form>`);
  dialog.querySelector("button").onclick = () => dialog.close();
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue === "yes" ? Object.fromEntries(new FormData(dialog.firstChild)) : null);
  });
}

const FAILURES = { outcome_unknown: "Outcome unknown", unreachable: "Nothing was done" };

// `typed` is the user's own text, which would otherwise be gone with its dialog.
export const explainFailure = (error, typed) =>
  ask(FAILURES[error.code] ?? "Refused", html`<p>${error.message}</p>${typed && html`<p>You wrote: ${typed}</p>`}`);
