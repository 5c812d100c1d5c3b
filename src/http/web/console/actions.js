// Buttons for actions. An action is {label, role, isAvailable(object), describeDialog(object),
// checkObject(object)}, where the role defaults to operator, and checkObject may throw before each
// submission. The controllers enforce the roles; this only hides buttons.

import {callApi} from "../login/api.js";
import {openActionDialog} from "./dialog.js";
import {createElement} from "./dom.js";
import {getIdentity} from "./identity.js";
import {reloadData} from "./router.js";

const ROLES = ["viewer", "operator", "administrator"];

// The API selects objects by name, and a page may be older than the object that has the name now.
// Returns a checkObject that compares `fields`, except those that were null when the page loaded.
export const createReplacementCheck = (getPath, fields) => async object => {
  const current = await callApi("GET", getPath(object));
  if (fields.every(field => object[field] === null || object[field] === current[field])) return;
  reloadData();
  throw new Error(`'${object.name}' was replaced after this page was loaded, so the request was ` +
                  "not sent. Cancel, and check the page again");
};

function startAction(action, object) {
  const description = action.describeDialog(object);
  openActionDialog(action, {...description, submit: async (values, confirmed) => {
    await action.checkObject?.(object);
    return description.submit(values, confirmed);
  }});
}

export function createActionButtons(actions, object) {
  return actions
    .filter(({role = "operator"}) => ROLES.indexOf(getIdentity().role) >= ROLES.indexOf(role))
    .filter(action => action.isAvailable?.(object) ?? true)
    .map(action => createElement(
      "button", {class: action.style, click: () => startAction(action, object)}, action.label));
}

// Returns a table's column.
export const createActionColumn = actions =>
  ["", row => createElement("div.controls", createActionButtons(actions, row)), "actions"];
