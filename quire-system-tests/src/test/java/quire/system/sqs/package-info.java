/** SQS's API, through Amazon's own client and by hand. */
package quire.system.sqs;
