/** The controller's one step in moving a partition, which is to commit its new route. */
package quire.controller.move;
