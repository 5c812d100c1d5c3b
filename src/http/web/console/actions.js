// Buttons for actions. An action is {label, role, isAvailable(object), describeDialog(object)},
// where the role defaults to operator. The controllers enforce the roles; this only hides buttons.
// A page may be older than the object that has its name now, so each request sends the object's ID.

import {openActionDialog} from "./dialog.js";
import {createElement} from "./dom.js";
import {getIdentity} from "./identity.js";

const ROLES = ["viewer", "operator", "administrator"];

export function createActionButtons(actions, object) {
  return actions
    .filter(({role = "operator"}) => ROLES.indexOf(getIdentity().role) >= ROLES.indexOf(role))
    .filter(action => action.isAvailable?.(object) ?? true)
    .map(action => createElement(
      "button",
      {class: action.style, click: () => openActionDialog(action, action.describeDialog(object))},
      action.label));
}

// Returns a table's column.
export const createActionColumn = actions =>
  ["", row => createElement("div.controls", createActionButtons(actions, row)), "actions"];
