package quire.model.codec;

/**
 * The owner of a buffer that is being read, who lets large parts of it be used in place instead of copied. It leaves the buffer as it is
 * until each borrower has stopped borrowing, or has been made to. So nobody has to release anything.
 */
public interface Lender {
    Lender NONE = new Lender() {
        @Override
        public boolean lends(int bytes) {
            return false;
        }

        @Override
        public void lendTo(Borrower borrower) {
            borrower.giveBack();
        }
    };

    /** Any thread may call its methods. */
    interface Borrower {
        boolean isBorrowing();

        /** If it is still borrowing, it copies what it needs. It never reads the buffer afterwards. */
        void giveBack();
    }

    /** Whether so many bytes are worth a loan. */
    boolean lends(int bytes);

    void lendTo(Borrower borrower);
}
