// The dialog of an action: its risk, its fields, and the confirmations that the API's guards need.
// A guard's parameter is sent only after the API has refused, and the user has checked its box.

import {createElement, setChildren} from "./dom.js";
import {formatSentence} from "./format.js";
import {reloadData} from "./router.js";
import {showToast} from "./toast.js";

const UNKNOWN_OUTCOME_CODES = ["timeout", "unreachable"];

function listWarnings({warnings = [], marks = []}) {
  const names = new Set(marks.filter(mark => !mark.is_erased).map(mark => mark.export_name));
  return names.size === 0 ? warnings : [
    ...warnings,
    `Old NBD clients have left interruption marks on ${[...names].join(", ")}, which may refuse ` +
    "new connections. Stop those clients, and then run 'symblock volume detach'."];
}

function openDialog(title, ...content) {
  const dialog = createElement(
    "dialog.card", {"aria-label": title, close: () => dialog.remove()},
    createElement("h1", title), content);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

// A field is {name, label, hint, value, placeholder, isOptional, type, choices}. `choices` maps
// values to labels.
function createField({name, label, hint, value, placeholder, isOptional, type = "text", choices}) {
  if (type === "checkbox") {
    return createElement(
      "label.checkbox", createElement("input", {name, type, required: !isOptional}), label);
  }
  const input = choices ?
    createElement("select", {name}, Object.entries(choices).map(([choice, text]) =>
      createElement("option", {value: choice, selected: choice === value}, text))) :
    createElement("input", {name, type, value, placeholder, required: !isOptional,
                            min: type === "number" && 0, autocomplete: "off", spellcheck: "false"});
  return createElement("label.field", label, input, hint && createElement("small", hint));
}

function readValue(input) {
  if (input.type === "checkbox") return input.checked;
  return input.type === "number" && input.value !== "" ? input.valueAsNumber : input.value.trim();
}

const readValues = parent => Object.fromEntries(
  [...parent.querySelectorAll("input, select")].map(input => [input.name, readValue(input)]));

const isReplacement = error => error.code === "conflict" && error.message.includes(" was replaced");

function describeError(error) {
  if (isReplacement(error)) {
    return formatSentence(`${error.message.split(": ")[0]} after this page was loaded, so it was ` +
                          "not changed. Cancel, and check the page again");
  }
  // A guard's message ends with the command's options, which the checkboxes replace.
  const text = formatSentence(error.message.replace(/; [^;]*add --[a-z -]+$/, ""));
  return UNKNOWN_OUTCOME_CODES.includes(error.code) ?
    `${text} The change may still take effect.` : text;
}

// `confirmations` maps each guard's parameter to the text of its checkbox. `submit` receives the
// fields' values and the confirmed parameters, and returns the API's result, which `finish` gets.
export function openActionDialog(action, description) {
  const {title, text, risk, fields = [], confirmations = {}, submit, finish} = description;
  const fieldGroup = createElement("div.fields", fields.map(createField));
  const guardGroup = createElement("div.fields");
  const errorNotice = createElement("p.notice.critical", {role: "alert"});
  const submitButton =
    createElement(risk ? "button.primary.critical" : "button.primary", action.label);
  const cancelButton =
    createElement("button", {type: "button", click: () => dialog.close()}, "Cancel");

  function showError(error) {
    errorNotice.textContent = describeError(error);
    if (isReplacement(error)) reloadData();
    if (!dialog.open) showToast("critical", `${title}: ${errorNotice.textContent}`);
    const shownNames = Object.keys(readValues(guardGroup));
    for (const name of error.parameters ?? []) {
      if (shownNames.includes(name)) continue;
      guardGroup.append(createField({name, type: "checkbox", label: confirmations[name] ?? name}));
    }
  }

  async function handleSubmit(event) {
    event.preventDefault();
    submitButton.disabled = true;
    // The request continues if the dialog is closed.
    cancelButton.textContent = "Close";
    try {
      const result = await submit(readValues(fieldGroup), readValues(guardGroup));
      dialog.close();
      showToast("good", `${title}: done.`);
      for (const warning of listWarnings(result)) showToast("warning", formatSentence(warning));
      finish?.(result);
      reloadData();
    } catch (error) {
      showError(error);
    }
    submitButton.disabled = false;
    cancelButton.textContent = "Cancel";
  }

  // A confirmation is valid only for the values that the guard refused.
  fieldGroup.addEventListener("input", () => {
    setChildren(guardGroup);
    setChildren(errorNotice);
  });
  const dialog = openDialog(title, createElement(
    "form", {submit: handleSubmit},
    text && createElement("p.muted", text), risk && createElement("p.notice.warning", risk),
    fieldGroup, errorNotice, guardGroup, createElement("footer", cancelButton, submitButton)));
}

// Shows a key or a token, which the console does not keep.
export function openSecretDialog(title, text, secret) {
  const copyButton = createElement("button.primary", {click: async () => {
    await navigator.clipboard.writeText(secret);
    copyButton.textContent = "Copied";
  }}, "Copy");
  const dialog = openDialog(
    title, createElement("p.notice.warning", text),
    createElement("textarea", {readonly: true, rows: secret.split("\n").length + 2,
                               "aria-label": title}, secret),
    createElement("footer", createElement("button", {click: () => dialog.close()}, "Close"),
                  copyButton));
}
