/** Load for SQS's API. */
package quire.system.sqs;
