/**
 * The handlers of Kafka's group and offset requests. They reach the library only through a {@code Coordinator}, and no
 * other sub-package of {@code groups} uses them. A request starts on its connection's event loop, and goes on wherever
 * the coordinator's futures complete, so nothing here may block.
 */
package quire.groups.api;
