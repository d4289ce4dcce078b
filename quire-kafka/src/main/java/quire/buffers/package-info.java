/** Keeps some of Netty's buffers at hand, and lends others to the batches that arrive in them. The front end's loops and the links' both use it. It depends only on the model. */
package quire.buffers;
