/** The two things that are compared, as real processes, and connections to them. */
package quire.system.differential.service;
