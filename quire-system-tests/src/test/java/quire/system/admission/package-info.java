/** The load of {@code AdmissionTest}: the largest inputs of every way in, and the tenants that send them. */
package quire.system.admission;
